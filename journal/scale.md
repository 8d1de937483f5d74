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

### Faults

All ran at peak, and all but the last row with TLS. The goals are 100 for a kill, **missed**, and 300 for a pause, an
isolation or a slow disk, met except for one direction of a one-way partition.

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
uninterrupted contact. The zone run was not repeated after that change.

**A leader that sends but does not receive** keeps its followers with heartbeats for up to `quorumTimeoutMillis`, which
explains the 639. A shorter timeout was not tried.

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

Each case ran for 60 s on the same machines as its base. Only the clients' case alternated with its base.
[Sizing](../docs/sizing.md#memory) has the memory, snapshot and restart figures.

| case | commit | base p50 | p50 | base p99.9 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| 120 million accounts, 6 GiB heap | eab1ff7 | 6.1, 6.4 | 6.3, 7.8 | 22, 28 | 37, 26 |
| 400 shards | a7d43e3+; base d75c64b | 10.7, 9.6 | 12.5, 12.9 | 233, 214 | 58, 57 |
| 10,000 clients | d75c64b | 8.5, 6.3 | 8.2, 6.6 | 76, 82 | 39, 86 |
| 4 million closed sessions | 276d53d+ | 9.1 | 7.8, 7.2 | 28 | 32, 26 |
| 14 GB of log against 1 GB | eab1ff7 | 7.2, 8.5 | 11.6, 8.9 | 101, 200 | 97, 50 |

- No p99.9 doubled, and memory grew no faster than the state. The comparison for 400 shards is **inconclusive**: its base ran
  before the collector's pacing was turned off, and later bases on other machines had 24 to 73.
- Two base runs (233 and 200) had 8 elections without a fault. Filling the log at 120,000/s for ten minutes had 125.
- With the longer log, restarts took 6.9 and 5.7 s against 4.8 and 5.1 s. The first followed load at once. They also
  interrupted a third latency run, which is left out.
- Three earlier base runs had a p99.9 of 36, 202 and 466, and one with 10,000 clients 502. The last two had over 440 of
  `sendLag`, so the generator's heap was pre-touched from then on.

**Wrong guess: a session is not a client.** A client opens a session on every shard, so 100,000 client IDs make 4 million
sessions (`benchmarks/sessions`). I first asked for 4 million IDs. After about 140,000, four of five nodes exited with
`OutOfMemoryError`; they restarted with 2 GiB, and filled that at about 450,000. At 4,300 new IDs a second, the heap filled
before the alert fired. [state-limit.md](state-limit.md) has the fix.

## Idle

The goal is 5% of a core. **Missed:** a new cluster (a7d43e3+) took 7 to 13% per node after three minutes, and one that had
carried load 8 to 17%; with 400 shards, 14 to 36%. The event loop takes 4 to 8%. Its profile is flat, and a node with one replica took as
much as one with 41, so the cost is in the 360 wake-ups a second. Even a thread that only tests whether a file exists took 100
microseconds per wake-up here. Fewer heartbeats would slow failover. `-XX:ShenandoahControlIntervalMin=10` saved about one
point and delays collections, so I left it out.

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

The goal for 200 processes is a p99.9 of 50 in 24 GiB. Latency is **missed**. Memory is met only if shared pages count once.

| 200 processes on 32 cores, at peak | commit | p50 | p99.9 | cores | memory: proportional; sum of resident sizes |
| --- | --- | --- | --- | --- | --- |
| other work took 22 cores before the run; **failed** with 28 status replies of 1 to 1.6 s | 276d53d+ | 60 | 311 | 14 | 20.9; 29.2 GiB |
| a machine with no other work; no election; `cluster up` took 28 s | 68d3595 | 28 | 133 | 22 | 21.7; 30.0 GiB |

**`chaos paused-leader --nodes 200` failed** on that busy machine while funding (9123616+): the proxy ran out of its 20,000 file
descriptors. A leader that opens a session asks the client's home shard, and after 150 ms it also asked through nine other
nodes, each of which asked the home shard's five. Cold processes took that long, so nearly all nodes connected to each other.
Relays now start after a second without a direct answer. With 80 nodes, that cut the proxy's descriptors from 15,731 to 3,193.

`paused-leader` and `random` passed at a tenth of the load on 8 cores, with 50 nodes (276d53d+) and with 80 (fe4e822+).

With 200 nodes, **both still failed** on the quiet machine (68d3595), again at the proxy's descriptor limit. A node that knows no
leader of a shard asks a random replica, and idle connections stay open. Now it asks the preferred node first.
Both scenarios then passed once at
full size, as did 1,000 simulator seeds. The proxy still reached 17,717 descriptors, so the margin is small.

## One hour

At peak with 64 MiB of retention per shard (d75c64b), five machines committed 90.5 million transfers: p50 7.5, p99 24,
p99.9 73, longest 372. From the third minute on, every node had 1,230 to 1,258 MiB resident, which **meets** the goal of 1.5 GiB.
The goals of a p99.9 of 10 and no election are **missed**: there were 9 elections, on two occasions. Both times the heartbeats of node 5 stopped;
I did not find why.

`chaos random` ran at a tenth of peak on one 8-core machine, which it nearly saturated.

| commit | seed | length | result |
| --- | --- | --- | --- |
| d75c64b | 1 | ended after 5 minutes | a restarted node's port was in use, because ephemeral ports started at 16,384 there. Temporary clusters now use lower ports |
| eab1ff7 | 1 | one hour, 1,124 faults, 9.0 million transfers | **failed**: 1,230 `WRITE_AVAILABILITY` and 4 `STATUS_AVAILABILITY` violations. No wrong answer, nothing unsettled, and the audit passed |
| 276d53d+ | 2 | 5 minutes | passed |
| 9123616+ | 4 | 20 minutes, 353 faults | **failed**: 156 `WRITE_AVAILABILITY` violations, and no other |

The three printed examples of seed 4 lasted 5.0 to 5.5 s. In each, a majority had been lost. The 5 s count from a restarted
node's first status answer, and such nodes needed about 3 s to start and more to recover from their peers. **This is open.**

In the hour of seed 1, the printed examples lasted 5.0, 6.4 and 20 s, and the longest wait was 138 s. During the 20 s, a node
exited with `OutOfMemoryError` while 150,000 transfers were pending after an outage. That resembles the first overload above, whose
fixes this commit lacks. No heap dump confirms it, and the hour was not repeated with the fixes.
