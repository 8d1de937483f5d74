# Scale

Unless a section says otherwise, each node had its own virtual machine with 4 cores, and the load came from another with 4
or 8. The load is the peak workload, times are milliseconds, and the checker found no violation.

The machines were noisy. Their network ran through user-space tunnels that took over a core per node, up to 25% of a
machine's time was stolen, and their speeds differed by up to a factor of two. Under peak load, 10,000 TCP handshakes took
2.5 at p50, 7.1 at p99 and 12.1 at p99.9. Most cases ran once or twice, so only large differences mean anything.
A `+` after a commit means that changes described here were applied on top of it.

## Five machines

The goal is a p99.9 of 10 above two round trips, so 15. **Missed:** the best run had 22. One round trip alone has a
p99.9 of 12, and a commit takes two.

| commit | setup | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| d75c64b | TLS | 13.2 | 26 | 43 |
| 276d53d+ | TLS | 7.8, 7.0 | 25, 16 | 37, 24 |
| eab1ff7 | no TLS, 6 GiB heap | 6.1, 6.4 | 14, 17 | 22, 28 |
| 276d53d+ | no TLS | 7.7, 7.2 | 22, 45 | 34, 73 |
| d75c64b | three zones with a round trip of 11 to 12, 120 s; no election | 17.6 | 31 | 59 |

The base runs under [Ten times the work](#ten-times-the-work) are further, mostly worse, samples.

### The tail is the network's

I suspected snapshots, compaction and the collector. So each machine logged its safepoints and fsyncs, ran a real-time thread
per core that sleeps 20 ms, and timed 45 TCP handshakes a second with the next machine.

| 860fb59, 24 minutes with compaction | measured |
| --- | --- |
| transfers in three runs | p50 7.3, 6.8, 8.2; p99.9 25, 22, 31; longest 110; no election |
| p99.9 of the median second | 22, 19, 22, so rare events do not make the tail |
| one handshake, by machine | p50 2.1 to 3.4; p99.9 11 to 16 |
| longest safepoint | 4.5 |
| fsyncs over 10 | under 1 in 10,000; 1 in 4,000 on a machine whose real-time threads then woke up to 32 late |

| tried | p99.9 | against |
| --- | --- | --- |
| 500 transfers/s, which leaves processors and disks idle | 16 | 24 to 28 at peak |
| CUBIC in place of BBR | 26, 24 | 28 |
| 8 cores with thread affinity (bb04ebc+), alternately; the median second | 20, 22 | 18, 22 without |

Even a nearly idle cluster misses 15 here. The better runs at peak are 10 above one round trip's p99.9. One run with affinity
had an unexplained wait of 206. One run of a6f5b51 had a p99.9 of 58, with every second slow; I did not find why.

### Faults

All ran at peak, and all but the last row with TLS. The goals are 100 for a kill, **missed**, and 300 for a pause, an
isolation or a slow disk, met except for one direction of a one-way partition, which is fixed below.

| fault | commit | longest wait |
| --- | --- | --- |
| SIGKILL | eab1ff7 | 226 |
| SIGKILL, with a heap of huge pages | 6245a4a+ | 133, 106 |
| SIGKILL | 9123616+ | 147, 176; at the returns 179, 150 |
| SIGTERM | 6245a4a+ | 44; at the return 93 |
| 10 s pause | eab1ff7; 9123616+ | 207; 263, 246 |
| one node, and two nodes, cut from their peers | eab1ff7 | 221, 247; after healing 514, 237 |
| one node cut from its peers, and from clients too | 6245a4a+ | 233, 222; after healing under 70, and 207 |
| a node's packets to its peers are lost | eab1ff7 | 224; after healing 288 |
| its peers' packets to a node are lost | eab1ff7 | **639**; after healing 353 |
| disk limited to 20; to 10 operations a second | eab1ff7; 9123616+ | 131; 105 |
| one clock an hour ahead and one an hour behind | eab1ff7 | under 110 |
| one full disk | 6245a4a+ | under 100 |
| all disks full for 8 s | 6245a4a+ | 8,741; writes resumed without a restart |
| a machine destroyed, and a new one started under its ID | 6245a4a+ | 261 |
| power loss of two machines | eab1ff7 | 208 |
| **power loss of all machines**, three times | d75c64b | 10,215, 11,403, 12,345 |
| **the same**, five times, once during recovery | 9123616+ | 11,485, 15,335 (two losses), 9,248, 10,829 |
| a zone with two nodes cut off for 15 s | d75c64b | 401; after healing 993 |

A power loss dropped the writes that were not fsynced, but tore no 4 KiB block. The two runs with the loss of all machines
committed 10.0 million transfers, and the checker found none lost. First commits came 6 to 9 s after the processes started.

**Healing cost more than the partition.** Leaders moved back one second after it healed, as soon as one peer heard the node.
The likely cause is that its other connections were still in TCP backoff. Balancing now requires `warmUpMillis` of
uninterrupted contact.

**A leader that sends but does not receive** keeps its followers with heartbeats for up to `quorumTimeoutMillis`, which
explains the 639.

| option | verdict |
| --- | --- |
| step down after the failure timeout | not built: the followers would wait another failure timeout, and each short stall of a majority would cost an election |
| list no shard in heartbeats to a silent peer | built. A single follower behind a broken link lost its leader for no gain |
| **omit a shard from heartbeats while its majority is silent; followers then campaign at once** | kept. They ignore that leader's retries for one timeout, which would otherwise cancel the election |

These runs had no TLS.

| fault | commit | longest wait |
| --- | --- | --- |
| its peers' packets to a node are lost | dc89f4a+ | 278, 226, 257; after healing at most 67 |
| the other direction; both directions; a 10 s pause | dc89f4a+ | 219; 224; 191 |
| SIGKILL of each node in turn | 860fb59 | 239, 92, 113, 78, 60 |
| the first SIGKILL of a new cluster, 1 million accounts | 860fb59 | 122, 97, 112 |
| alternately with that row, with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 860fb59 | 87, 105, 97 |
| the first SIGKILL, 8 cores | bb04ebc+ | 121, 133, 135 |
| a zone with two nodes cut off for 15 s, round trip 10 | 22a2e3d; 5a25195 | 406, 335; 346. After healing 100, 190; 110 |
| power loss of two machines | 5a25195 | 298 |
| power loss of all machines, twice | 5a25195 | 7,586, 7,279 |
| the same three times, and once of two machines, at 70,000/s and 65 MB/s over 8 shards, in [archives](../docs/storage.md#the-pool) | 22a2e3d; 5a25195 | 7,668; 7,078 |

The three runs with power losses committed 14.0 million transfers and lost none. In the last two, the clients' full buffers refused
3% and 2% of the transfers.

A repeat at peak on ac682f0 cut the power of two machines once (longest wait 293) and of all five three times (6,394, 6,357 and 6,480).
It committed 3.2 million transfers and lost none.

**A kill still misses 100.** The kernel closed the killed process's sockets after 21 to 55, and the new leaders were elected 10 to 35
later. The term fence and the resent request take three more round trips. I guessed that the first failover deoptimizes the
event loop. Compiling without speculation gained 14 on average, within the spread, so it is not kept.

**A lost zone misses 300.** Every remaining vote is needed, and the last shard had its leader 110 after the detection.

The deployment page's commands ran as an unprivileged user on one machine, and as root on five. The machines had no
running systemd, so the unit is untested. The page used `sudo`, which they did not have.

## Fifteen machines against five

Generators with 8 clients each raised their rate every 10 s, over one million uniformly drawn accounts. No rate had a p99
of 20 on this network, so capacity here is the highest 10 s throughput.

| 9123616+, seven generators, in order | capacity | typical p50 and p99 of a second at that rate | highest step with a p50 under 60 |
| --- | --- | --- | --- |
| 15 machines | 2,750,000/s of 2,800,000 offered | 53, 237 | 2,750,000/s |
| 5 machines | 980,000/s | 124, 388 | 754,000/s |
| 15 machines | 3,220,000/s, with a growing backlog | 73, 3,596 | 2,460,000/s |
| 5 machines | 910,000/s, overloaded | 1,419, 22,675 | 468,000/s |

The goal of 2.5 times is **met** by this definition: the worst pair gives 2.8. At 500,000/s, the event loops of five machines were
70 to 80% busy.

With three generators, 5 machines (d75c64b) held 750,000/s at a p50 of 33, the highest rate offered. Earlier fixed-rate
runs are void: their generators overlapped only in part, or lagged by seconds.

Growth from 5 to 15 nodes at peak (e4a704b+) took 112 s, with a longest wait of 276 and 35 elections. That run **failed** with 56
`STATUS_AVAILABILITY` violations and no wrong answer: node 5 had not recovered from the second overload below.
On a new cluster (a6f5b51), it took 77 s, with a longest wait of 207, no election and no violation.

### Overload collapsed the cluster

| commit | beyond capacity | finding |
| --- | --- | --- |
| d75c64b | 0/s; one node out of memory, two in full collections | results of history reads, each a whole entry, filled the event loop's task queue |
| e4a704b+, reader throttled | 2,000/s | 400,000 waiting Resolves of one sequence each per node |
| 276d53d+, client calls bounded | 166,000/s and falling; 4.7 million unsettled after a minute | up to 256,000 queued disk lookups per node |
| 276d53d+, with both changes below | 580,000 to 770,000/s; all settled | on machines whose highest step was 690,000/s |

The first and third runs failed the check, because status was late and the final logs could not be read. I ended the second
without a check. So the durability of these three runs is unverified.

Requests that pass their deadline become `Unknown`, and the application resolves each. Their records have left the cache, so
each Resolve reads an entry from disk. Once that queue is longer than the request timeout, every answer is late and every
call is sent again. One node still held 243,000 lookups eight minutes after its clients had gone. Now the client sends
consecutive Resolves as one range, and a shard refuses over 256 pending lookups. They were measured only together.
Throughput under overload still falls to 61% of capacity, where the goal is 90%, and single waits reach 94 s.

## Ten times the work

Each case ran for 60 or 70 s on the same machines as its base. Only the clients and the second row of shards alternated with it.
[Sizing](../docs/sizing.md#memory) has the memory, snapshot and restart figures.

| case | commit | base p50 | p50 | base p99.9 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 120 million accounts, 6 GiB heap | eab1ff7 | 6.1, 6.4 | 6.3, 7.8 | 22, 28 | 37, 26 |
| 400 shards | a7d43e3+; base d75c64b | 10.7, 9.6 | 12.5, 12.9 | 233, 214 | 58, 57 |
| 400 shards, alternately | 6ed8d90 | 8.7, 9.9, 10.6 | 11.3, 10.4, 13.4 | 24, 27, 32 | 44, 45, 46 |
| 10,000 clients | d75c64b | 8.5, 6.3 | 8.2, 6.6 | 76, 82 | 39, 86 |
| 4 million closed sessions | 276d53d+ | 9.1 | 7.8, 7.2 | 28 | 32, 26 |
| 14 GB of log against 1 GB | eab1ff7 | 7.2, 8.5 | 11.6, 8.9 | 101, 200 | 97, 50 |

- No p99.9 doubled, and memory grew no faster than the state. The first comparison for 400 shards was inconclusive: its base ran
  before the collector's pacing was turned off, and later bases on other machines had 24 to 73. The second gives 1.4 to 1.9 times,
  with the event loop at 58% against 41% and at most 1,466 MiB resident.
- Two base runs (233 and 200) had 8 elections without a fault. Filling the log at 120,000/s for ten minutes had 125.
- With the longer log, restarts took 6.9 and 5.7 s against 4.8 and 5.1 s. The first followed load at once. They also
  interrupted a third latency run, which is left out.
- Three earlier base runs had a p99.9 of 36, 202 and 466, and one with 10,000 clients 502. The last two had over 440 of
  `sendLag`, so the generator's heap was pre-touched from then on.

**Wrong guess: a session is not a client.** A client opens a session on every shard, so 100,000 client IDs make 4 million
sessions (`benchmarks/sessions`). I first asked for 4 million IDs. After about 140,000, four of five nodes exited with
`OutOfMemoryError`; they restarted with 2 GiB, and filled that at about 450,000. At 4,300 new IDs a second, the heap filled
before the alert fired. [state-limit.md](state-limit.md) has the fix.

### On one machine

The cases ran again on a 32-core machine, with five nodes and `bench` on 24 cores and builds on the rest. Runs were short, 15 to 40 s after the warm-up, and none
had a violation. The runs that only filled the log were ended unchecked. A restart lasts from the launch of the processes to the last election.

| case, in order | commit | p99.9 | live heap, MiB | restarts, s |
| --- | --- | --- | --- | --- |
| 10,000 clients | c91fe97+ | 4.5 | 537 | 2.5 to 3.8, six times under load (8f305eb+) |
| 64 clients, on the same cluster | c91fe97+ | 4.8 | 545 | |
| base | 6611711 | 6.8 | 512 | |
| 4 million closed sessions, on the same cluster | 6611711 | **15.8** | 632 | 5.0 |
| base, 0.6 GB of log | 0244693 | 7.6 | 515 | 2.09, 1.91, 1.90 |
| 6.5 GB, on the same cluster | 0244693 | **23.3** | 522 | 2.43, 2.38, 2.11; straight after the fill 4.4 |
| base, 0.6 GB of log | 0244693 | 6.7 | 515 | 2.27, 2.32, 2.44 |
| 6.5 GB, on the same cluster | 0244693 | 4.8 | 521 | 2.46, 2.39, 2.38; straight after the fill 3.4 |
| 4 million closed sessions | 0244693 | 4.6 | 634 | 4.0, 3.7, 3.4 |
| 120 million accounts, 8 GiB heap | 0244693 | 13.0 | 2,883 | 9.1, 6.6 |
| the same, on a new cluster | 0244693 | 31.1 | 2,881 | 6.8, 6.1 |

- **Ten times the log** restarts in the same time, to within the spread of the base; the two pairs differ by 17% and 3%. What lengthens a restart is the
  log since the last snapshots, which depends on the recent rate. [restart.md](restart.md#less-replay) has the changes.
- The two bold figures more than doubled their base, did not recur, and are **unexplained**. The first came from two seconds. No trace was taken in either.
  In the repeat with the long log, the scrub took 0.4% of a core per node, and the machine read at most 5 MB/s.
- **120 million accounts miss the goal here**: p99.9 is 1.8 and 4.3 times that of the two bases of the same commit, although p99 is 5.3 and 4.6 against 4.5 and 3.3. Memory grew 5.6 times.
  With a disk per node, in the table above, p99.9 did not double.

### The tail with 120 million accounts

Funding leaves every shard due for a snapshot, so for the next 90 s all five nodes write 48 MB snapshots to the one disk, and free the old ones.
`experiments/snapshot-write-variants.patch` switched between four variants every 4 s, for 80 s of that time. Two runs on ac682f0 had no violation.

| p99 / p99.9 | idle machine | 24 cores, beside builds |
| --- | --- | --- |
| unchanged | 3.6 / 6.9 | 12 / 19 |
| no file is deleted | 3.3 / 5.8 | 11 / 40 |
| a pause of 9 ms after each 256 KiB | 3.0 / 5.4 | 11 / 17 |
| no snapshot is written and no file deleted | 2.5 / 4.7 | 9.3 / 13 |

Most of the earlier 13 and 31 was probably the other work. What 120 million accounts add is the snapshots' use of the shared disk, about 2 ms. The collector is not
the cause: each node had one cycle, and the longest safepoint on the idle machine took 0.9. Against 12 million accounts on a like machine
([performance](../docs/performance.md)), 6.9 is 2.5 times the median, so the goal is **missed** while those snapshots are written. The pauses look promising, but one run is too little for a change that
also delays trims and lengthens replay.

## Idle

The goal is 5% of a core. **Missed:** a new cluster (a7d43e3+) took 7 to 13% per node after three minutes, and one that had
carried load 8 to 17%; with 400 shards, 14 to 36%. The event loop takes 4 to 8%. Its profile is flat, and a node with one replica took as
much as one with 41, so the cost is in the 360 wake-ups a second. Even a thread that only tests whether a file exists took 100
microseconds per wake-up here. Fewer heartbeats would slow failover. `-XX:ShenandoahControlIntervalMin=10` saved about one
point and delays collections, so I left it out.

That estimate was wrong: per-thread scheduler statistics gave the collector's control thread 770 wake-ups a second and 3 points.
The option is now set. The event loop also ticks only when heartbeats are due, until work arrives.

| percent of a core | control thread | event loop | its wake-ups a second | process |
| --- | --- | --- | --- | --- |
| separate machines after load, 860fb59 | 2.8 to 3.8 | 4.7 to 6.1 | 420 | 12 to 15, of which 2 to 5 compiling and collecting |
| the same, dc89f4a+; four machines | 0.5 to 0.8 | 3.3 to 4.6 | 270 | 5.2 to 6.9 |
| the fifth machine, in a period when it was four times as fast; before and after | 1.1; 0.1 | 1.1; 0.8 | 430; 286 | 2.8; 1.4 |
| `cluster up` on a busy 32-core machine, after three minutes, 860fb59 | 0.8 | 4.9, 5.0, 5.0 | 420 | 8.2, 7.6, 7.8 |
| alternately, 6ed8d90+ | 0.3 | 3.8, 3.5, 3.3 | 283 | 5.5, 5.3, 6.7, the last with 1.8 compiling |

The goal is **narrowly missed**. Of the remaining wake-ups, 200 are heartbeats. Half as many would leave an idle cluster
little margin against the stalls described under [One hour](#one-hour).

**An idle cluster was not idle.** Each node made 11 fsyncs a second. I blamed the hash check that every shard appended every 10 s, and made it
rare for an unchanged state (243d559). That hardly helped: each saved disk position was followed by a WAL marker, which counted as a write and advanced the position again.
Only writes of replicas advance it now (8f305eb).

| two clusters side by side, minutes 4, 5 and 6; percent of a core | process | event loop | WAL thread |
| --- | --- | --- | --- |
| 0.2.0 | 5.6, 5.9, 5.0 | 3.7, 3.3, 3.1 | 0.4 to 0.5 |
| 8f305eb | 4.9, 5.3, 4.95 | 3.7, 3.5, 3.4 | 0 between hash checks |

That is **at the goal, without margin**. Polling the disk-delay file takes 0.4 points of it, and only local clusters do that.

## Many processes on one machine

I tuned a quarter of the layout: 50 processes, 10 shards and 6,250/s on 8 cores. Each row adds to the one above.

| change | idle cores | p50 | p99.9 |
| --- | --- | --- | --- |
| d75c64b | 8 | funding did not end in 50 s | |
| serial collector, C1 only, 64 MiB heap | 6.1 | 30 | 523, with 481 of `sendLag` |
| heartbeats every 50; no exception per poll of the disk-delay file; generator's heap pre-touched | 4.3 | 21 | 148 |
| `proposalIntervalMillis` of 10 (15 gave 22 and 119) | 4.5 | 17 | 94 |
| ticks every 10 (without the interval, 21 and 126) | 3.4 | 16, 18 | 94, 91 |
| class archive at a fixed address; fixed heap size | 2.4 to 3.6 | 13, 21, 13, 13 | 80, 97, 74, 81 |
| heartbeats every 100, ticks every 20 (without the interval, 19 and 88) | 2.9 to 3.4 | 16, 14, 14 | 68, 66, 64 |

The last two rows alternated. The last is the default, and doubles the failure timeout to 300. A smaller heap that
is not pre-touched was worse (109). A 3 MiB young generation changed nothing (79). More inlining with Netty's pooled allocator was worse (155).
The JVM relocates the class archive by default, which made 41 MiB of it private in every process.

The goal for 200 processes is a p99.9 of 50 in 24 GiB. Latency is **missed**: one run met it with paced read rounds, which were not kept,
and 0.2.0 had 81 on an idle machine. 0.3.0 had 110; those single runs did not alternate, and the difference was not traced. Memory is met only if shared pages count once.

| 200 processes on 32 cores, at peak | commit | p50 | p99.9 | cores | memory: proportional; sum of resident sizes |
| --- | --- | --- | --- | --- | --- |
| other work took 22 cores before the run; **failed** with 28 status replies of 1 to 1.6 s | 276d53d+ | 60 | 311 | 14 | 20.9; 29.2 GiB |
| a machine with no other work; no election; `cluster up` took 28 s | 68d3595 | 28 | 133 | 22 | 21.7; 30.0 GiB |
| other work took about 2 cores; no election | 6ed8d90+, as bb04ebc | 14 | **40** | 19.5 | 25.9; 29.3 GiB, with an invalid class archive |
| other work took about 11 cores | bb04ebc+ | 35 | 205 | 14.7 | 21.6; 30.1 GiB |
| other work took about 10 cores | a6f5b51 | 59 | 234 | 16 | 22.2; 30.6 GiB |
| other work took about 11 cores, and 5% of the time was stolen | a6f5b51 | 95 | 423 | 14.2 | 22.1; 30.6 GiB |
| no other work; no election; slowest status 315 | e08a102 | 25 | **81** | 22.4 | not measured |
| other work took about 7 cores; no election; slowest status 323 | 0244693 | 32 | **116** | 19.2 | 22.1; 30.3 GiB |
| no other work; 0 elections; slowest status 444 | ac682f0 | 30 | **110** | 20.2 | not measured |

The disk is not the limit: the interval is counted in ticks of 20, so a node has about 57 fsyncs a second. Processors are. An event
loop runs for 7% of the time and waits for a processor for 16% or more. **The generator made much of the tail**: it
polled the status of all nodes at the same instant. These runs had 50 processes on 8 cores, whose speed drifted.

| change | p99.9 without | with | verdict |
| --- | --- | --- | --- |
| status polls spread over their interval, alternately | 69, 116, 74 | 50, 64, 121 | kept |
| read rounds wait for the next entry, and 16 KiB read buffers, alternately | 41, 56 | 55, 49, 65 | the loop fell from 6.8-7.3% to 6.2-6.4%, but read p99 rose from 26 to 36. Only the buffers are kept; allocating the larger ones was 5% of the profile |
| Netty's allocator without its low-memory mode | 50, 53, 64 | 66, 79 | dropped; 4 MiB more per process |
| with that, ticks every 10 | 79 | 100 | dropped |
| with that, earlier compilation, a 56 MiB heap and no check of the class archive | 79 | 133 | dropped; 9 MiB less |

The run with a p99.9 of 40 had the paced read rounds (`experiments/paced-read-rounds.patch`).

**`chaos paused-leader --nodes 200` failed** on that busy machine while funding (9123616+): the proxy ran out of its 20,000 file
descriptors. A leader that opens a session asks the client's home shard, and after 150 ms it also asked through nine other
nodes, each of which asked the home shard's five. Cold processes took that long, so nearly all nodes connected to each other.
Relays now start after a second without a direct answer. With 80 nodes, that cut the proxy's descriptors from 15,731 to 3,193.

`paused-leader` and `random` passed at a tenth of the load on 8 cores, with 50 nodes (276d53d+) and with 80 (fe4e822+).

With 200 nodes, **both still failed** on the quiet machine (68d3595), again at the proxy's descriptor limit. A node that knows no
leader of a shard asks a random replica, and idle connections stay open. Now it asks the preferred node first.
Both scenarios then passed once at
full size, as did 1,000 simulator seeds. The proxy still reached 17,717 descriptors, so the margin is small.
Of those, 4,800 served the twelve transports with which the generator funds and scans; large clusters now share three. Then `random`
(a6f5b51, 30 s, full size) passed with at most 12,529.

**`paused-leader` failed again** (243d559), on a busy machine: the proxy reached its limit within 3 s of the 64 clients connecting. The logs show about 2,400 replication
connections, where the shards need 400. The likely cause is that cold nodes again took over a second for the grant checks, which started the relays. That delay is now 25 ms per node, up to 3 s, and
a node closes the connections of a peer that it has not used for 10 s. They were measured only together, once per scenario, and the machine's other load was not controlled.

| 200 nodes, full size | commit | result | longest write stall with a majority | proxy's descriptors |
| --- | --- | --- | --- | --- |
| `paused-leader` | bbc1e2c | passed | 881 | 11,316 as clients connected, then about 7,000 |
| `random`, 60 s, 19 faults | 6611711 | passed | 1,709 | 12,701, then about 8,500; **20,000** for 10 s after a pause of all nodes, then 10,000 |
| `paused-leader`; `random`, with 23 faults | ac682f0 | both passed | 731; 2,644 | not counted |

The last peak remains. Probably, clients that hear no replica of a shard send to random other nodes, which all forward. A node holds few of these connections, but the single proxy holds them all.

## One hour

At peak with 64 MiB of retention per shard (d75c64b), five machines committed 90.5 million transfers: p50 7.5, p99 24,
p99.9 73, longest 372. From the third minute on, every node had 1,230 to 1,258 MiB resident, which **meets** the goal of 1.5 GiB.
The goals of a p99.9 of 10 and no election are **missed**: there were 9 elections, on two occasions. Both times the heartbeats of node 5 stopped;
I did not find why.

The second hour (dc89f4a) committed 90.5 million transfers: p50 7.0, p99 17, p99.9 30, longest 224, so 10 is still **missed**.
After 30 minutes, one machine was lost, which was not planned. That caused the longest wait and all 8 elections. Its replacement
(22a2e3d) started empty three minutes later, and was a voter of every shard after 30 s and 3.8 GB.
Resident memory was 1,420 to 1,438 MiB with the default heap, rose to at most 1,467 MiB while the nodes served the catch-up, and stayed there.

The likely cause of the earlier elections is the host. An idle machine that ran no node once answered no
handshake for 140. After each SIGKILL, its machine's network stalled for 70 to 140, two and four seconds later, presumably while it returned the
freed pages. In this hour, real-time threads woke up to 58 late, whereas safepoints took at most 14. Such a stall cannot be told
from a pause, and a failure timeout much above 150 would miss the goal for pauses.

### Random faults

`chaos random` ran at a tenth of peak on one 8-core machine, which it nearly saturated.

| commit | seed | length | result |
| --- | --- | --- | --- |
| d75c64b | 1 | ended after 5 minutes | a restarted node's port was in use, because ephemeral ports started at 16,384 there. Temporary clusters now use lower ports |
| eab1ff7 | 1 | one hour, 1,124 faults, 9.0 million transfers | **failed**: 1,230 `WRITE_AVAILABILITY` and 4 `STATUS_AVAILABILITY` violations. No wrong answer, nothing unsettled, and the audit passed |
| 276d53d+ | 2 | 5 minutes | passed |
| 9123616+ | 4 | 20 minutes, 353 faults | **failed**: 156 `WRITE_AVAILABILITY` violations, and no other |

The three printed examples of seed 4 lasted 5.0 to 5.5 s. In each, a majority had been lost. The 5 s count from a restarted
node's first status answer, and such nodes needed about 3 s to start and more to recover from their peers.

In the hour of seed 1, the printed examples lasted 5.0, 6.4 and 20 s, and the longest wait was 138 s. During the 20 s, a node
exited with `OutOfMemoryError` while 150,000 transfers were pending after an outage. That resembles the first overload above, whose
fixes this commit lacks. No heap dump confirms it.

Further runs, all on 8 cores, follow. None had a wrong answer, an unsettled transfer or a node that exited.

| commit | scale | seeds and minutes | `WRITE_AVAILABILITY` violations |
| --- | --- | --- | --- |
| 860fb59 | 0.02, 0.05, 0.1 | 113, 114, 112; 8 each | 0, 2, 3 |
| 860fb59 | 0.1, 0.2 | 214, 212; 10 each | 45, 74 |
| 7bb8f10 | 0.1, 0.1, 0.2 | 314, 313, 312; 7 each | 0, 22, 41 |
| 6ed8d90, bb04ebc+: the wait for silent peers overlaps the load | 0.1 | 514, 614, 613; 10, 10, 8 | 0, 0, 0 |
| 6ed8d90 | 0.1 | 512; 45, with 800 faults | 149; the examples lasted 5.1 to 6.5 s |
| 22a2e3d: six compiler threads | 0.1 | 815, 914; 10, 15 | 125, 16 |
| 5a25195: two compiler threads | 0.1 | 815, 1114; 10 each | 0, 0 |
| dc89f4a+, 6ed8d90, bb04ebc+ | 1 | 412, 513, and 513 twice; 5, 6, 1.5, 0.7 | 78, 334, 42, 48 |
| fcf2b4e, `bench` with such faults and retention | 1 | 1013; 11 | 831, and 14 of `STATUS_AVAILABILITY`; 4 million transfers were pending at once |

One incident counts once per shard. In those that I traced, a restarted node was needed for a majority, and it counts
from its first status answer, before it has loaded its replicas. Some also exposed faults in recovery, which
[restart.md](restart.md) covers. **What remains open is processor time**: a node restarts every 10 s or so, so the JIT compilers took 55 to 78% of the nodes'
samples at full size, and a load of 1.5 s stretched to 4 to 7 s. The longest example of seed 513, 12 s, did not recur in two repeats, and is unexplained.

| all five nodes killed for 3 s at scale 0.1, 8 cores, alternately | load, s | longest wait, s |
| --- | --- | --- |
| six compiler threads | 3.4 to 5.1 | 13.1, 13.9, 14.4 |
| **two, one per processor of the node** | 2.9 to 3.6 | 9.6, 10.5, 10.0 |
| six at a lower priority | 2.7 to 4.3 | 9.3, 10.5, 12.1 |
| C1 only | 1.7 to 2.3 | 7.0, 7.2, 7.9 |

C1 alone would probably pass these runs. It is not kept, because the scenarios would then test other compiled code than production runs.

Two more runs ended early through faults of the harness, both fixed. In seed 213, a node that had just been started counted as exited;
a process is recognized by its arguments, which the kernel publishes only at the end of exec. In seed 913, a retried `addNode` was refused because its
first attempt had been committed.

### One incident in the hour on 32 cores

`chaos random --scale 0.1 --duration 3600 --seed 2701` ran once on 6071cba, on one machine with 32 cores: 1,065 faults and 9.0 million
transfers, no wrong answer, a passed audit, and a slowest status reply of 68. It **failed** with 13 `WRITE_AVAILABILITY`
violations. The three printed ones lasted 5.2 s from second 942.2. Processor time does not explain them.

A restarted node discarded every chunk from a donor whose round trip exceeded its timeout.
[write-availability.md](write-availability.md) has the diagnosis, the other causes that the simulator then found, and what remains.

The same command **passed** on ac682f0, in its only run: 1,065 faults, 9.0 million transfers, no violation, and a slowest status reply of 72.
The longest write stall with a majority was 2.5 s. An hour at full size would need about 155 GB of disk, and was not run.
