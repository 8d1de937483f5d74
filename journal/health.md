# One health value

**Problem.** After five bursts of stalls of 1.5 s each, a node of 0.4.0 failed `/readyz` for 257 s, with the reason "delayed by 0 ms".
The backoff that keeps leaders from circulating was part of the finding itself, so everything that read the finding backed off too.
Four places also decided separately whether a node was fit:

| Decision | Slow | Disk lag | Loop stall | Isolated |
| --- | --- | --- | --- | --- |
| Leading | yes | 150 or 500 ms | no | only while it led |
| Clients' routing | yes | 150 or 500 ms | 500 ms | yes |
| `/readyz` | yes | no | 1,000 ms | by its shards' leaders |
| `safe-to-stop` | no | 750 ms | 750 ms | by its links |

**Decision.** `HealthMonitor` computes one ordered value, which heartbeats and status carry. Each decision is a threshold on it. The backoff
moved to the leaders that would transfer (`LeaderReturn`), and grows only with faults that follow a return of leaders.

| Option | Why not |
| --- | --- |
| One boolean | A node with a full disk must lose its leaders, but stay in the load balancer: all disks fill together, and trims must still arrive. And `cluster up` would wait for the warm-up |
| Unready as soon as most shards lack a leader | With one shard, each election would restart every node's warm-up. The condition must last for the quorum timeout |
| Isolated whenever most peers are silent | The peers include placed nodes that do not vote, such as those that `unsafe-recover` gave up |
| Starting until every shard has a leader, as `/readyz` was | One halted shard would keep all leaders off every restarted node. A start now waits one warm-up for such a shard |
| One level for starting and unready | After an outage, cold nodes would campaign before the warm survivors |

The cost is that `safe-to-stop` no longer counts a slow node, or a disk that lags 150 ms. In turn it counts a node whose stall has ended,
which it used to exclude for up to 5 s. The extra second before a node with a bad disk campaigned is gone, because the ranks follow health.
One separate check had to return: with `failureTimeoutMillis` above the probe's second, a hung disk was still normal, and `safe-to-stop` allowed a stop that ended all writes.

## Three transfers that other seeds found

Directed scenarios had always run on seed 1.

**A node behind 250 ms links got a shard** (seeds 2 and 4). It was compared only with peers that had finished their warm-up. All nodes
finished together, so it announced that it could lead for the half second that detection takes. A node that is not yet normal is now compared with
peers that warm up too.

**A busy disk lost its leader** (seeds 3 and 6). My first guess was that the backlog fell below the limit of "busy" while the lag remained, and a
sticky flag changed nothing. A trace showed two writes of 300 ms in a row. The lag is the age of the oldest write, which reached 300 or 540 ms
depending on when the second was submitted. A busy disk is now judged by the time since its last completed write.

**A pause counted as a slow disk** (seeds 3 and 5 of a new test). A write that was pending when the process stopped was as old as the pause at the next tick,
so the node gave up its leaders. The lag is now measured on the loop's clock. That alone cut the transfers of the starved cluster below from 65 to 4.

## The learned timeouts stay

I expected to delete one of the three mechanisms that stretch the failure timeout. The table has the elections in four simulated runs of 20 s, with five nodes
and five shards. Each node stalls at random: for 8 to 50 ms about every 2 s (noisy), or, after pauses of 50 to 650 ms, for 30 to 300 ms (starved) or 30 to 700 ms (severe).

| Design | Noisy | Starved | Starved, idle | Severe | Severe, idle |
| --- | --- | --- | --- | --- | --- |
| Before the health value | | 7 | | 11 | 10 |
| With it | 0 | 7 | 4 | 24 | 14 |
| and without the history of stalls | 0 | 121 | 20 | | |
| and without each peer's heartbeat gaps | 0 | 7 | 4 | 123 | 117 |
| and without the bounded step of `LoopClock` | 0 | 19 | 12 | | |
| and 30 ms instead of 60 under traffic | 4 | 8 | 4 | | |
| and learning from every peer as healthy as this node | | 7 | | 17 | 10 |
| the same without heartbeat gaps | | 7 | | 17 | 10 |
| **the same with them, and the disk's lag on the loop's clock** | 0 | 6 | 4 | 15 | 10 |

Severe stalls keep all nodes in their warm-up, where none learned. The chosen rule repairs most of that regression, and the transfers of that column fell
from 31 to 3; those of the starved one from 54 to 4. Bounded iterations replace none of the three, because these stalls come from outside the loop.
The heartbeat gaps look redundant with that rule. They stay because only they see a node whose own ticks are all late, which this experiment does not produce.

## A trial with one learned timeout

This trial is not in the product (`experiments/one-failure-detector.patch`), and ran only in the simulator. One class replaces `TrafficMeter`, `StallHistory` and the decaying maximum of each peer's heartbeat gaps. A gap above half of the failure timeout enters the
history of stalls whole, also if this node's own ticks were late. I rewrote the experiment, and added the missing case: each node runs for 3 to 8 ms between stalls of 30 to 70 ms,
of which one in twelve lasts 100 to 350 ms. The table has elections and transfers.

| Design | Noisy | Starved | Starved, idle | Severe | Severe, idle | All ticks late |
| --- | --- | --- | --- | --- | --- | --- |
| Two estimators | 0, 0 | 9, 5 | 2, 2 | 9, 13 | 8, 4 | 8, 5 |
| One | 0, 0 | 9, 5 | 2, 2 | 9, 10 | 5, 6 | 0, 0 |

The trial does not learn a delay that affects only the connection of the heartbeats. `SlownessDetector` stays separate, because it judges this node by round trips far below any timeout.
