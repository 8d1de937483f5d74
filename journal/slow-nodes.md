# Slow, cold and silent nodes

**Problem.** With 1,000 clients that send to random nodes, one impaired node delayed transfers by 10 to 1,000 times.

All figures are single runs of that fleet workload on an idle 32-core machine, with a million accounts and several faults per run.
They are the p99 and the maximum of one second, in ms. Other changes lowered the healthy p99 from 25 (through the fault proxy) to 5
between the first and the last column, and the changes within a column were not timed one by one.

| Fault | `3f92196` | `72177b7`: readiness, slowness, traffic timeout, early resends | `c37e3d3`: spaced transfers, fewer resends |
| --- | --- | --- | --- |
| None | 25 / 80 | 10 / 21; 15 / 28 with the proxy | 4 / 12; 5 / 15 with the proxy |
| Kill | 102 / 164 | 72 / 111, 108 / 173 | 43 / 145 |
| Its catch-up | 1,004 / 1,404 | 99 / 145, 34 / 96 | 16 / 50 |
| Its first leaders | 119 / 328 | 178 / 262, 55 / 204 | 6 / 71 |
| Pause; its end | 278 / 480; 397 / 486 | 100 / 178; 55 / 94 | 45 / 100; 16 / 24 |
| Isolation; its end | | 85 / 207; 31 / 86 | 52 / 127; 16 / 38 |
| 40 ms of delay, p99 after 1 s | 175 to 184 | 25 to 29 | 9 to 12 |
| 20% loss, p99 after 1 s | 1,578 to 2,470 | 58 to 71 | 7 to 33 |
| Stopped for 50 of each 100 ms, p99 after 1 s | 77 to 84 | 6 to 9 | |
| 20 ms per disk write, p99 | 19 to 28, as when healthy | | |

## Who decides that a node is slow

Each node judges itself against the delays that its peers report, so no agreement is needed. Round trips and losses come from
heartbeats, which adds no message and works while the node leads nothing.

| Rule | What it prevents |
| --- | --- |
| The node's best link counts, against its peers' median links | Blaming the neighbours of a slow node, or the smaller of two zones |
| Up to 25 ms of a link's shortest round trip is subtracted | Blaming a node that is alone in its zone |
| Five of six periods of 100 ms must be late | Reacting to one stall |
| A delay that is the loop's own processor time raises the limit | Passing a hot shard from node to node. The cost: a processor that is slower but never descheduled looks busy, not slow |
| The healthy peers must be a majority | Moving all leaders to one node of a starved cluster |

**Wrong guess: the disk needs a measure too.** A leader commits with three of its four followers, so 20 ms per write had no effect.

**Two failures.** Peers kept echoing the last heartbeat of a dead boot, which gave the next boot half a round trip as its shortest,
and made it slow for good. And losses that TCP repairs were first inferred from round trips, which took over a second at 20%; a rise of
the one-way delay gives twice the samples.

On eight cores shared with builds, with a p50 of 96 ms, 50 s of the fleet workload had no election and no slow node.

## The timeout under traffic

A pause can be told from a stall only by waiting, so a short timeout and a cluster without elections conflict. The timeout is therefore
twice the longest recent stall of any healthy peer, and at least 60 ms. A fixed memory would either keep the stalls of the start or forget
rare ones, so it grows with the uptime. The first long stall on a quiet machine still costs an election.

## Clients

Resending every attempt at a change of leader doubled the backlog, because followers pass on the calls that they hold. Those are now resent
only if they stay late. Sending a shard's calls to its leader for a second after a late one was rejected without a run: at the rate of
the p99.9 it would turn random routing into leader routing.

## What remains

A trace of the client's attempts and the loops' delays, in steps of 10 ms, divides the kill of the last column:

| Phase | ms |
| --- | --- |
| The process is silent, but its sockets are open; probably the kernel frees its heap first | 30 to 40 |
| The survivors run the disconnection code for the first time, in one iteration | 15 |
| PreVote, vote and term fence | 15 |
| The backlog | 30 |

So 50 ms would need a timeout of about 10 ms. No attempt took over 63 ms, and the slowest transfers probably belong to clients that restarted
meanwhile: a grant, 40 opens, a Resolve and the append follow each other.

A restarted node has compiled only a follower's code. With four shards at once, its loop iterations took 20 to 50 ms. One shard, and the next
1.7 s later, leaves 71 ms. `PerMethodTrapLimit=0`, against deoptimization, did not help (409 against 204 ms) and raised p50 from 3.5 to 6.5 ms.

One run of `da14048` had a workload that nothing was tuned on: 200 clients, 512-byte records and three hot accounts, with a healthy p99 of 9.
With one node paused and another isolated, p99 was 7 to 16 after 1 s, but the longest waits were 263 at the start and 270 at the end.
The elections needed all three survivors and took up to 183 ms; the end was not traced. With one node stopped for 30 of each 100 ms and another
behind 10 ms links, both gave up their leaders within 0.6 s, and p99 was 11 to 17. A burst of 1.2 million transfers/s, 40% of them from one
account, had no result, because bench did not finish within 100 s. The nodes logged no election, transfer or slowness between their start and the end of that time.

`workloads/fleet-pause.json`, with 12 million accounts, had longest waits of 139 at the pause and 49 at its end.

## Implementation in 0.5.0

Heartbeats measure each link's round trip and losses, and each node measures how late its event loop runs. A node is **slow** if, for
half a second, its loop or all of its links are delayed by 5 ms more than twice its peers' delay, or if most of its links keep losing
heartbeats. A steady round trip of up to 25 ms and a loop that is busy with its own work do not count, and no node is slow unless its
healthy peers are a majority (`SlownessDetector`). From a delay of 250 ms on, the median link counts instead of the best.
