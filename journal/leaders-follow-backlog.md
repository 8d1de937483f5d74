# Leaders follow the backlog

## Problem

On 100 machines at 750,000 transfers/s, the median machine's entries took 28 ms, and those of the five slowest 96 to 206. Each of the five had lost over 1.2 of its 4 cores to its host, and all kept their leaders.
Their busiest shards waited for up to 99 s. [`SlownessDetector`](slow-nodes.md) excuses a loop that is busy with its own work, so that a hot shard does not travel from node to node. It thus excuses every slow machine under load.
When it did fire, the node got all of its leaders back and starved again. Nothing separated two hot shards either.

## Design

[Architecture](../docs/architecture.md#leaders-and-load) has the rules. The balancer compares what appends experience, so it needs no cause.

| Choice | Reason |
| --- | --- |
| The signal is the delay of appends, not processor use | A loop batches, and is 95% busy at a fifth of its capacity |
| Nodes compare the time after the queue, and a target must have no queue | A closed-loop client piles its whole backlog on whichever node is slightly slower. The time after the queue is bounded by the budget, and similar on all saturated nodes. Forwarded calls do not queue on the leader at all |
| The shard with the most waiting calls goes first | It relieves the node most, and a shard that is slow everywhere costs each node one handover |
| The node that was backlogged requests shards back, by name | Four leaders that each saw its headroom would return four shards at once |
| It takes the smallest shard first, and only while it is as fast as its peers | A node without leaders has nothing to measure, so the first shard is a probe. A node that is still slow keeps that one |
| A return must bring two rates closer, or fit in half of the rate at which the node was backlogged | Two hot shards stay apart without any periodic retry, and go home when the load ends |

The backoff that each peer kept for a node (`LeaderReturn`) is now part of that node's own `Headroom`. `SlownessDetector` stays for what no append shows: stalls, slow or lossy links, and nodes that clients should avoid.
Removing its loop criterion would leave a stalling node ready, and clients with random routing would keep sending through it.

## Wrong guesses

| Guess | What showed it wrong |
| --- | --- |
| The loop's clock can time appends | It advances by at most 40 ms per tick, so a simulated node with iterations of 240 ms measured no delay |
| With a bare majority, the healthy nodes are still faster | Every commit waits for the slow node, and all three queued. Only the delays of the loops differ |
| The loops' delays can then be compared in any cluster | A cold cluster on shared processors made 7 handovers in a second. They count only with a bare majority, and the first handover needs a target without a backlog for 3 s |
| The shortest round trip is distance | A saturated loop lengthens it until the node subtracts its whole delay. Twice the loop's delay is now taken off first |
| A node's last 200 ms can be compared with its peers' reports | Those cover 600 ms, so at the start of a common delay every node looks slower than the others. A healthy node handed a shard to the slow one |
| A node that keeps up in three of four periods has headroom | A simulated node at a third of the speed then took a second shard by chance, and handed it over again. It must keep up for 1 s without a break, and for 3 s beyond half of its former rate |
| A lasting delay is a backlog | `chaos silent-peer` saw a change of term at 125 commits/s on cold nodes, probably a handover. A first handover now needs 256 waiting calls |
| A backlog shows as a queue wait of 10 ms | With a p99 of 100 to 170 ms, the first handover came after 3 s. Much of the backlog is in the sockets and the client |

## Result

Five nodes with three processors each on an idle 32-core machine, 40 shards, 90,000 keyed transfers/s from 20,000 Zipf payers. After 20 s, the leader of the busiest shard is stopped for 45% of every 10 ms.
The figure is the median of the seconds' p99, from 15 s after the first stop. Release 0.5.0 had 1.8 s to over 12 s.

The distant variant has 60,000 transfers/s from 2,000 payers, stops of 40%, and 20 ms between the nodes. The runs without the fault are single ones of an earlier commit, and all precede the minimum of waiting calls.

| | p99 in ms, three runs | without the fault | handovers | first handover after the first stop |
| --- | --- | --- | --- | --- |
| local | 27, 23, 18 | 20 | 17, 7, 8 | about 1 s |
| distant | 73, 57, 58 | 52 | 0, 2, 8 | |

In the local runs, p99 peaked at 250 to 380 ms. It was 124, 32 and 33 in the fourth second, and single later seconds reached 97, against 49 without the fault. So twice the control's p99 within 3 s holds in two of three runs at best.
Ten of the 17 handovers preceded the fault, on cold nodes and at a step of the rate. The third distant run shared its machine with another cluster. An earlier commit made no handover in 40 s at 25,000/s.

## Handovers among equally busy nodes

[At 300,000 transfers/s](national-run.md) on 27 nodes with one or two shards each, the rules above made 259 handovers in twelve minutes, each of which delayed its shard by 200 to 500 ms. Nearly all log lines ended with "against 0 ms there".

| Cause | Change |
| --- | --- |
| Twice the loop's delay was taken off the round trip. At a delay of 10 ms, a busy node had no distance left, while an idle one subtracted 60 ms. The same wait looked like 60 ms against 0 | Distance is the shortest round trip of the last minute. Only a node with an idle loop accepts a longer one at once |
| The opposite error: a saturated simulated loop lengthened the round trip by five times its delay, until the node subtracted everything and kept its leaders | The same |
| A node without leaders has no delay, so it attracted a node's only shard, which left another idle node | A handover must even out the two rates, unless the node is much slower than the median of those that lead as much (`HandoverRule`) |
| Half a second of delay, as beside a snapshot, is less than a transfer costs between regions | The gain must exceed a round trip, in a mean over 0.5 s plus 0.2 s per millisecond of it |
| A node continued until it led nothing, because its backlog had not drained 300 ms later | It waits while its delay falls by a quarter per step, unless it has a bare majority |
| With a region down, a successor did not count the shard as its own, accepted all shards after its backoff, and handed it over again | A shard prefers its first normal node |

With a bare majority, `UnevenLoadScenarioTest` failed on 4 of 12 scenario seeds. **Wrong guess: the slow node hands over too much.** Stopping at a third of the target's rate failed as often, and stopping at half on 7.
It is too slow instead: with 30% of its rate per step 2 seeds failed, and with 50% none. Of 24 seeds on later code, 2 failed with the wait for a draining backlog, and none without.

Two more changes concern returns. A node had to keep up in 30 noisy periods in a row, with a margin wide enough for a slow node that leads one shard. It now compares means (`DelayHistory`), and scales its
loop's delay by the load that it would add. And a node that `SlownessDetector` had relieved before its backlog lasted half a second got all shards back at once; any delayed period now counts.

## Several shards to one target

One step gave a single target four shards, and after a restart three nodes gave 25 to one cold node within 2 s. That node reported neither a rate nor a delay, because it had answered nothing yet.
A step now gives a target a quarter of the sender's rate at most. The leaders that a target's heartbeats have gained in the last 600 ms count toward its rate, and its loop's delay stands in for its calls'.

| Attempt | Result |
| --- | --- |
| Recent gains also count toward the step's limit | A bare majority has two targets, and shed its load too slowly on two of three seeds |
| A full target passes the shard to the next | Shards left the preferred zone. They now wait for the next step |

## A test that overloaded its disks

The test of the budget in `UnevenLoadScenarioTest` failed on 2 of 12 scenario seeds. **Wrong guess: the budget's limit of 500 ms.** A trace showed calls that slowed from 240 to 600 ms within 3 s on passing seeds too.
A frame is at most a quarter of a WAL file, so with files of 2 MiB and 70 ms per task, the disks stored a little less than the 6.2 MB/s that the test offered. With larger files, calls take 200 ms.
Larger frames were rejected: start-up reads only a quarter of a file to tell whether it is in use.

## Checks

In the simulator, each reply costs its node processor time, and a node can be slower by a factor. `BacklogChecker` fails a run in which a shard's backlog grows for 4 s while the simulated processor of a replica
has room for that shard. `UnevenLoadScenarioTest` runs it with a slow node, a bare majority, hot shards, an even overload and distant zones, and has five seeded bugs. The random mixes have no slow processors yet.

## What remains

- **A healthy cluster at 25,000 transfers/s made 7 leader transfers in ten minutes, where the goal is none.** It held no election. At least four were handovers, in two episodes. That is one run of 59113b56 on 12 processors, while other clusters with up to 90,000 transfers/s used the same disk for most of the time.
- A few clients that send large batches may never have 256 calls waiting, and then no leader moves.
- Credits are not counted in a shard's rate, so a hot payee's shard stays, and its node's other shards leave.
- A shard that has most of its node's load stays on a node that was slow before that load began, unless another node has led more.
- With random routing, a slow node without leaders still forwards its share of the calls.
- With steps of half the rate, one run of the local variant had a median p99 of 49 ms, while its host withheld 203 processor seconds in 72 s. But p99 was 0.8 to 4 s in the samples of the first 15 s, and 258 ms before the fault, so the goal of 3 s is not shown.
  The nodes ended with 6, 16, 6, 11 and 0 leaders. One step can give a single target several shards, which may be the cause.
