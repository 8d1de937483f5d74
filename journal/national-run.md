# The national workload at full size

## Question

[Short runs](regions-first-run.md) carried 300,000 keyed transfers/s on nine 8-core machines with 12 million accounts, and never showed an outage itself.
What limits `national` at its full size: 200 million accounts, eleven minutes with retention, a region cut off for five of them, and its return?
One machine has neither the processors nor the separate failures. Nine servers and three generators are the smallest cluster with that layout.

## Method

The code was f6c8633e with default settings, three nodes in one process on each machine, and a heap of 16 GiB: 40 shards of five replicas, three regions 20 ms apart, mutual TLS, and one 8-core generator in each region.
The machines were virtual (AMD EPYC), with 24 GB of free disk and an MTU of 60,000. Their network runs in tunnels on their own processors, and the host withheld up to 25% of one machine's time.
Funding took 287 s. The three servers of one region were cut off silently from second 212 to second 512; its generator stayed connected to the others. **This is one run.**

## Results

`bench merge` checked 209 million operations by the [sample check](../docs/bench.md#the-sample-check), with no violation and none unsettled. **The rate held, and the waits missed their goals.**

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| the goal | | 150 | 250 | 2,000 | 400 | 0 |
| **the whole run**, 299,656/s | 86 | 383 | 1,395 | 5,128 | 628 | 230,942 |
| three regions | 80 | 166 | 223 | 1,023 | 327 | 0 |
| the 10 s around the cut | 91 | 238 | 344 | 1,014 | 461 | 0 |
| two regions | 90 | 244 | 325 | 1,356 | 428 | 0 |
| the 34 s after the return | 113 | 458 | 668 | 3,848 | 701 | 158,084 |
| afterwards | 81 | 206 | 267 | 5,128 | 382 | 72,858 |

A phase's percentiles are the medians of its seconds' percentiles, so they hide its bad seconds. No shard's writes stopped for more than 809 ms.

The limit is two round trips, 40 ms, for the two thirds of the calls whose leader is in another region, and one for the rest: 33 ms on average.

| Stage | Limit | Mean ms | p99 ms |
| --- | --- | --- | --- |
| generator and client | 0 | 5.7 | 87 in the client |
| network between client and node | 13 | 28.1 | |
| admission queue | 0 | 6.3 | 123 |
| commit | 20 | 39.2 | 98 |
| confirmation | 0 | 23.2 | 78 |

The busiest loop computed for 71% of the time, sent for 12%, and waited for a processor for 13%. The machines were idle for over a quarter of theirs.
One server's process used 3.0 cores with a region down: 79% on its three event loops, 12% on the threads that write snapshots and keys, and 4% on the WAL.

## What follows

- **The loops are the limit, beside idle processors.** A node with a third of eight processors has no apply thread, so applying took 21% of the process's time on the loops, and sockets and TLS another 28%.
- **Snapshots and key files are two thirds of the disk writes**: 200 of 307 MB/s on one machine. A replica's snapshot has 42 MB.
- **The region's return was the worst phase.** Two of its three machines filled their disks while they caught up, and refused appends. Obsolete files also piled up on a busy machine that had not been away.
- **Leaders moved 392 times**, 259 of them because of a backlog, although all nodes were about equally busy. With a region down, nodes led between none and five shards.

## The second run

**Question.** Do I/O threads, keyed batches, paced entries and credits, the wider delegation, fewer snapshots and handovers, and a paced catch-up meet the waits at full size? What limits them next?

The method was the same, on 2937d5e4 and other machines. **Their hosts withheld far more time**: 33 to 47% from one server that the bare majority needed, and up to 27% from the others. So the two runs compare in processor time and counts, and not in their tails.
The check found no violation in 209 million operations.

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| **the whole run**, 299,944/s | 80 | 636 | 4,723 | 11,428 | 1,236 | 20,793 |
| three regions, first 90 s | 73 | 145 | 180 | 590 | 275 | 0 |
| the next 62 s | 80 | 356 | 451 | 1,351 | 556 | 0 |
| the 10 s after the cut | 100 | 810 | 923 | 2,742 | 1,246 | 0 |
| two regions, first 98 s | 100 | 361 | 457 | 11,428 | 582 | 20,793 |
| two regions, the rest | 77 | 177 | 221 | 2,497 | 306 | 0 |
| the 34 s after the return | 83 | 212 | 283 | 524 | 398 | 0 |
| afterwards | 80 | 216 | 286 | 836 | 399 | 0 |

| One server with three regions up | First run | Second run |
| --- | --- | --- |
| cores of its three event loops | 2.26 | 0.93 |
| of its I/O threads; its apply threads | none | 0.78; 0.34 |
| of its process | 3.0 | 2.6 |
| disk writes, MB/s | about 300 | about 170 |
| mean confirmation of the whole run, ms | 23.2 | 13.5 |

The return no longer filled a disk or refused a transfer. No node was behind its loop, so **the network became the limit**: under this load a bare TCP handshake took 8 ms within a region and 23 to 31 ms between regions, at the median.
A server sent 34,000 packets/s of 1.2 KB, and the two processes that carry its virtual network took 1.4 cores.

Two runs of 80 s with 12 million accounts followed on the same machines, in which a minimum interval between a connection's flushes changed every 10 s.

| Nodes per machine | Packets/s of the quietest server, without and with an interval of 5 ms | p50 ms | p99 ms | Busiest loop computes |
| --- | --- | --- | --- | --- |
| 3 | 34,000 to 39,000; 20,000 to 21,000 | 73 | 220 | 47% |
| 1 | 12,000 to 13,000; 7,000 | 61, 66 and 124 | 156, 176 and 434 | 83% |

The second row lists each generator, because one started 10 s late. The slow one lost 81 ms in the network, and the others about 20. The interval made no difference beyond the noise.
**One node per machine now carries the rate** with a third of the packets, where its loop was saturated at 200,000/s before. That leaves little headroom for a region's loss.

## The third run

**Question.** Do two nodes per machine, which halve the pairs of nodes and leave the loops headroom, meet the waits at full size?

The method was the same, on 6d7cb433 and a third set of machines. One generator's machine was replaced before the run, because its host withheld 26% of its time. **This was the worst of the three runs.**
No answer was wrong in 214 million operations, and none was unsettled, but the check failed: after the load had ended, one node left a status request unanswered for 1,057 ms. The host withheld about 58% of that machine's time in the last phase.

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| **the whole run**, 298,918/s | 83 | 24,592 | 48,235 | 63,996 | 27,263 | 733,787 |
| three regions | 66 | 169 | 209 | 969 | 320 | 0 |
| the 10 s after the cut | 65 | 136 | 198 | 1,018 | 223 | 0 |
| two regions | 106 | 311 | 390 | 63,996 | 538 | 725,720 |
| the 34 s after the return | 93 | 1,025 | 1,116 | 58,360 | 1,391 | 8,067 |
| afterwards | 80 | 261 | 342 | 10,551 | 438 | 0 |

176,022 balance reads failed too. The median loop computed for 33% of the time, waited for a processor for 15% and for input for 56%. With three regions up, one server's process used 2.2 cores, and the median was the lowest so far.

**Three of the six surviving machines had slow disks while the region was down**: one for 15 s, and then all three for 30 to 60 s each. Their processors waited for the disk for 25 to 55% of the time instead of 3%, and their writes fell from about 165 MB/s to as little as 9.
The other three ran the same code and load without that, and the earlier runs had at most two such samples of 5 s on a machine, against 13 to 30 here. So shared storage is the likely cause, but nothing measured it directly.
A bare majority waits for its slowest disk, and every shard has three of those six machines. Leaders stepped down 235 times in that phase, and a backlog of a minute built up.

### What stood in the way after three runs

No run had met the goals, and none had machines to itself. The best phase, with three regions up, had a median second of 145 ms at p99 and 180 ms at p99.9.

- **With a region down, no shard has a spare replica**, so the slowest machine sets the tail. That was a host that withheld 45% in the second run, and disks in the third. The next run should measure each disk beside the nodes.
- **A slow disk gets no relief.** A snapshot is written without pauses, so it competes with the commits that the bare majority waits for. A cluster with two regions and a limited disk would show what pausing snapshots and merges gains, and whether the step-downs lengthen the stall.
- **The backlog was served instead of refused.** Only 0.4% of the transfers were refused, while 5.7% waited for over 2 s. The likely reason is that the client grants a shard that has stalled or slowed down a deadline to recover.
- The network adds 3 to 11 ms to each round trip under this load.

## The fourth run

**Question.** [A run with measured machines](national-tail.md) traced the tail to the slowest machine, to disks and to packets. Do paced background writes, the rules for a needed disk, packed key pages, fewer notices and the client's paced sends meet the waits?

The method was that of the third run, on be0355e4 and a new set of machines, none of which was replaced. The region was cut off from second 157 to second 457.
Over the run, the hosts withheld 1 to 8% of each machine's time, and up to 30% of one server's for 30 s. **This is one run, on the quietest machines so far, and it meets every goal for the waits.**
The check found no violation in 209 million operations, and none was unsettled.

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| the goal | | 150 | 250 | 2,000 | 400 | 0 |
| **the whole run**, 299,990/s | 54.5 | **103** | **204** | **615** | **203** | 0 |
| three regions | 55 | 79 | 92 | 223 | 157 | 0 |
| the 12 s around the cut | 63 | 141 | 187 | 615 | 240 | 0 |
| two regions | 55 | 81 | 93 | 448 | 158 | 0 |
| the 43 s after the return | 56 | 93 | 109 | 328 | 176 | 0 |
| afterwards | 53 | 83 | 101 | 333 | 159 | 0 |

No shard's writes stopped for more than 468 ms. The worst shard had a p99 of 134 ms, and one leader moved because of a backlog. The mean wait of 53.8 ms is 1.6 times the limit of 33.

| Stage | Limit | Mean ms | p99 ms |
| --- | --- | --- | --- |
| generator | 0 | 0.2 | 2.1 |
| client, which paces its sends | 0 | 3.1 | 8.6 |
| network between client and node | 13 | 17.5 | |
| admission queue | 0 | 0.2 | 2.3 |
| proposal, which is paced | 0 | 2.0 | 6.4 |
| replication | 20 | 26.4 | 50 |
| confirmation | 0 | 4.6 | 21 |

| Share of a loop's time | Median node | 90% of the nodes | Highest |
| --- | --- | --- | --- |
| computing | 46% | 58% | 58% |
| sending | 3% | 3% | 3% |
| waiting for a processor | 13% | 18% | 19% |
| waiting for input | 38% | 67% | 67% |
| an fsync is in progress | 33% | 36% | 37% |

With a region down, a surviving machine spent about 2.1 of its 8 cores in user code and 2.2 in the kernel, and 3 were idle. One wrote 169 MB/s: 50 to the WAL, 54 to segments, 44 to snapshots and 20 to key files.

**Why the last were last.** 28 of the 660 seconds had a p99 over 150 ms, and 13 over 200. Four of those were around the cut, and one followed the return. Six were consecutive, in a half minute in which a needed machine had an fsync of 121 ms. Two are not explained.

## The release's run

**Questions.** Does the release meet the waits again, on another set of machines? And with its 200 million accounts at two thirds of that rate, what do the return of a killed machine and a restart of all machines cost when each has its own processors and disk?
One machine cannot tell: there, five nodes share a disk, and both faults stalled writes for about 6 s.
After the run, a third question: is its longer tail due to the code or to the machines? Only both builds on the same machines can tell.

The method was that of the fourth run, on 59113b56 and new machines, none of which was replaced. The region was cut off from second 162 to second 462.
**This is one run. It held the rate, and missed the goals for the waits.** The check found no violation in 209 million operations, and none was unsettled.

| | p50 ms | p99 ms | p99.9 ms | Maximum | Credit lag p99 | Refused by the client |
| --- | --- | --- | --- | --- | --- | --- |
| the goal | | 150 | 250 | 2,000 | 400 | 0 |
| **the whole run**, 299,985/s | 60 | **234** | **1,055** | **2,628** | **521** | 5,702 |
| three regions | 57 | 99 | 118 | 232 | 187 | 0 |
| the 12 s around the cut | 63 | 125 | 144 | 706 | 229 | 0 |
| two regions | 63 | 118 | 143 | 2,628 | 217 | 5,702 |
| the 43 s after the return | 63 | 235 | 336 | 864 | 434 | 0 |
| afterwards | 58 | 95 | 117 | 517 | 185 | 0 |

No shard's writes stopped for more than 996 ms. The worst shard had a p99 of 745 ms. The mean wait of 68 ms is 2.1 times the limit of 33.

| Stage | Limit | Mean ms | p99 ms |
| --- | --- | --- | --- |
| generator | 0 | 0.1 | 1.0 |
| client | 0 | 4.2 | 8.5 |
| network between client and node | 13 | 18.8 | |
| admission queue | 0 | 1.0 | 10.7 |
| proposal | 0 | 2.2 | 8.9 |
| replication | 20 | 33.4 | 126 |
| confirmation | 0 | 8.5 | 46 |

| Share of a loop's time | Median node | 90% of the nodes | Highest |
| --- | --- | --- | --- |
| computing | 52% | 59% | 65% |
| sending | 2% | 3% | 3% |
| waiting for a processor | 12% | 20% | 21% |
| waiting for input | 30% | 67% | 68% |
| an fsync is in progress | 30% | 35% | 36% |

**Why the last were last.** 124 of the 660 seconds had a p99 over 150 ms, and 20 over 400. A probe on each machine timed an fsync of its own ten times a second, and read the time that the host withheld.

| Seconds | Highest p99 ms | Beside it |
| --- | --- | --- |
| 162 | 497 | the cut |
| 193; 248 to 252; 283 to 285; 438 | 1,085; 2,103; 1,696; 414 | fsyncs of 991, 683, 1,021 and 194 ms on a needed machine. In the second stall, its disk completed 120 to 280 writes a second instead of about 3,500 |
| 338 to 340 | 1,119 | a needed machine lost 40 to 55% of its processor time |
| 475 to 481 | 733 | another lost 36 to 48%, while the region caught up |

Three of the four disk stalls were on one machine, and four of the six needed machines had no fsync over 300 ms under the same load. So the host is the likely cause. Deletions of segments were not ruled out as a trigger.

### The code or the machines

be0355e4 and the release then alternated on those machines, each on a new cluster with 12 million accounts and one region killed, for 60 timed seconds.
**Only the first run had the intended 300,000/s.** In the others, my script left one generator too little time to prepare, so they ran at 200,000/s. Cells are those of the two remaining generators.

| Order | Build | p50 ms | p99 ms | p99.9 ms | Most time withheld from a server; slowest fsync |
| --- | --- | --- | --- | --- | --- |
| 1, at 300,000/s | be0355e4 | 63 | 114 | 176 | 8%; 70 ms |
| 2 | release | 55, 61 | 85, 96 | 117, 123 | 21%; 125 ms |
| 3 | release | 53, 60 | 86, 95 | 113, 124 | 20%; 57 ms |
| 4 | be0355e4 | 56, 64 | 99, 106 | 137, 146 | 20%; 115 ms |
| 5 | be0355e4 | 58, 63 | 116, 128 | 189, 201 | 20%; 39 ms |
| 6 | release | 59, 62 | 131, 136 | 304, 314 | 35%; 302 ms |

The earlier build's first row is close to the release's median second with two regions, and at the lower rate the ranges overlap. So these runs show no regression, though they are too few to exclude a small one.

### A kill and a restart at two thirds of the rate

This is one run at 200,000/s, on the data of the run above, with all three regions up. A machine was killed at second 50 and started at 65. All nine were killed at second 130, and started at once.
No answer was wrong in 38 million operations. **The restart broke the limit of 5 s.**

| Fault | Result |
| --- | --- |
| the kill of one machine | The longest wait was 439 ms, and the next second was normal |
| its return | Its nodes started in 8 s, and got leaders 19 s later. Waits then reached 1.5 s for 3 s, while another machine also lost up to 58% of its processor time. Nothing was refused |
| the restart of all | Nothing committed for about 6 s, and five shards exceeded the checker's limit, with up to 6.1 s. The clients refused 764,000 transfers, and the longest wait was 11 s. The median shard's backlog lasted until second 139.5, and the last until 143.2 |

A node took 3.4 to 7.5 s to start, with a median of 4.5. The slowest machine needed another 1.3 s for its JVM. A machine holds 111 million accounts. The two machines that I examined read 1.6 and 1.8 GB, and their processors were over 95% busy for 5 and 2 s.
So loading the snapshots and replaying the log take most of the time. What remains to try is a state that is mapped instead of loaded, which changes the snapshot's format.

## What remains

- **The target is met only on quiet machines**: in one of the two runs of the finished design. With a region down, the slowest of six machines sets the tail, and one stall of a second in eleven minutes nearly uses up p99.9.
Only a spare replica removes that dependence. Five replicas in three regions leave none for a shard that had two in the lost region.
- The network adds about 5 ms to each round trip under this load, at 80,000 to 96,000 TCP segments/s per server.
- The check is a sample: it compares every outcome and the audit, but only 19,998 balances, and reads no log.
