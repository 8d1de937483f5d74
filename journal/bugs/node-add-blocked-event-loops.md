# Partly open: `node add` blocked the event loops

A model found this in an independent test of consensus. With 4,096 shards in three zones, adding a node stopped all writes for about 20 s.

Every replica of the metadata shard computes the placement on its event loop. Each move searched all shards of every loaded node again, so the time was quadratic in the shard count.

Which nodes can best replace a replica depends only on that shard's other replicas. The assigner now keeps those choices in bit sets, and updates one shard's per move.
Logged changes replay through this code, so it makes the same moves in the same order.

| Nodes before the addition | 5 | 9 | 20 | 50 |
| --- | --- | --- | --- | --- |
| CPU time before, s | 3.0 | 1.8 | 17.5 | 10.0 |
| after | 0.28 | 0.26 | 0.43 | 0.66 |

These are single runs of the test on a busy machine. The cost is up to one bit per shard and pair of nodes, during the computation.

Test: `LargePlacementTest`, which also compares each placement with the released one. Script: `node-add-blocks-event-loops`.

On three processors, the script does not reach the addition. Its five nodes use all of them, and its set-up timed out in 3 of 3 runs, one of them on tmpfs.
1e01aa45 completed the set-up in one such run, with 0.2 to 2.6 s per append, and showed the bug. The cause of the difference is not established; each write now takes one more round trip.
Collecting the status took 42 of a node's 157 profile samples. With a status every second the nodes became healthy sooner, but the set-up still timed out, so the interval is unchanged.
On eight processors of a busy machine, d9ae68b5 passed its one run, with loop lags of 1.5 to 2.3 s. But no write of the script committed within its 2 s for 13.3 s.
The script checks only the loop lag, so no expected failure covers that stall.
