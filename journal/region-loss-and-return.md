# The loss and the return of a region

## Problem

[The national workload](national-run.md) lost a region for five minutes. Writes resumed within 809 ms, but the survivors' nodes then led between none and five shards, and one machine 9 of 40.
At the region's return, p99 was 1 to 3.4 s for ten seconds, and the clients refused 158,000 transfers.

## The loss

The placement orders a shard's replicas so that the leaders of one failed node spread. If a whole zone fails, each shard takes its first survivor, whatever the others do. It also ignored machines:
with 40 shards on 27 nodes, the 13 nodes that lead two could share their machines.

| Option | Verdict |
| --- | --- |
| Each node plans from the peers that it sees alive | Not built. A node hears only those that share a shard, so the plans would differ, and split votes |
| Handovers even the leaders out afterwards | That was the state before: it takes a backlog first, and a transfer costs about five round trips |
| The placement stores a successor | Logged changes of nodes would replay to another order, and existing clusters would not gain |
| **Every node derives the successors from the metadata** (`LeaderOrder`) | Kept. Single swaps left a machine with 8 of 40 leaders where 7 are possible, so it shifts leaders along paths, as the placement does |

Choosing all successors for 4,096 shards on 100 machines took 590 ms on cold code, so a node chooses those of a zone or machine when it first needs them.
The first choices are now even over machines too: in a new cluster, and after a change of one that has machine labels or a preferred zone.

In the simulator, with regions 20 ms apart and 240 transfers/s, these were the longest waits in ms, on one seed:

| Silent loss of | After the loss | During the return |
| --- | --- | --- |
| the zone with all leaders; it returns from a partition, a power loss, or with empty disks | 301, 297, 297 | 121, 112, 117 |
| another zone; from a partition, or with empty disks | 96, 101 | 70, 85 |
| two machines, both, one or none of them with leaders | 269, 259, 94 | |

## The return

**Wrong guess: the returning nodes got leaders too early.** The first came 31 s after the return. The bad ten seconds were those in which the region fetched 66 snapshots of 42 MB, beside keys and records,
from donors whose loops were already 80% busy. Each of its nine nodes could fetch 300 MB/s, and a leader hands no shard over while one of its voters catches up.

The nodes of a process now divide `catchUpBytesPerSecond`. A fetching node also halves its rate every 200 ms while a peer reports a backlog and a late loop, down to an eighth, and doubles it after 2 s without
(`CatchUpPacer`). A backlog alone does not count, because a leader causes one on purpose when a follower does not gain on its log. In that run, the floor would have been 112 MB/s for the whole region.
The price is a longer time with three copies.

## A stalled voter of a bare majority

Under traffic, 60 ms of silence count as a failure. A leader that needed the silent peer then withdrew its shards from its heartbeats and became unready, although no other replica could have done better.
In the simulator, a node with six shards lost all of them so, and got none for the 5 s of its warm-up. Both decisions now wait for the full `failureTimeoutMillis`.
