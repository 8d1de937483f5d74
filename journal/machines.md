# A machine runs several nodes

**Problem.** On nine 8-core machines, a node of 0.5.0 used 1.6 cores at its limit, because it has one event loop. Five 8-core machines with 45 shards, random keys and TLS, run alternately twice each:

| offered/s | one node each: committed/s; p99 ms | three processes each: committed/s; p99 ms |
| --- | --- | --- |
| 25,000 | all; 158, 144 | all; 102, 144, with twice the packets or more |
| 150,000 | 133,000, 139,000; 30,800, 41,200 | all; 102, 137 |
| 300,000 | 161,000, 132,000 | 293,000, 299,000; 5,300, 7,100 |

That needed no change of code and no shared state, unlike [several loops in a node](threads.md). But an operator had to start, check and restart each node by itself, and size each heap.

## The label

Placement already spread a shard over hosts. A node's `machine` replaces its host there, and is the host by default, so a cluster without labels computes the same placements, also when it replays its metadata log.

| Where the label is stored | Verdict |
| --- | --- |
| A new field of `Topology` | Rejected: clients of wire version 4 must read the same bytes |
| Keys among the settings, as the directory IDs are | Not built: a setting's value is a number, and every reader of nodes would need the settings too |
| After a tab in the `zone` field | Chosen. No zone has a control character, and a node without a label keeps its bytes. An old client sees the label as a part of the zone |

A logged change is validated only when it is applied, so an old one may hold a refused zone with a tab. Changes with a label therefore have types of their own, which need format 5.

Leaders need no rule: each node is first in an equal number of shards, and a shard's other replicas are on other machines.

A node without a zone beside zoned ones counted as one more zone. `init` and the node that receives an addition now refuse it. The apply rules do not, so such a cluster still starts.

## One process

`server --machine` starts the nodes in one JVM, as the embedded cluster does, so one unit, one heap and one compilation serve them all. They are one failure domain anyway, so a fatal error may end them together.

Nine nodes ran as three machines with four processors each, on one busy host, at 15,000 keyed transfers/s with a million accounts. Each machine had 2,400 MiB of heap, and `bench` two more processors.
The forms ran twice each, in the order one, each, each, one. Latency covers 13 s after 22 s; then all processes were killed and started again.

| | One process per machine | One per node |
| --- | --- | --- |
| p50, ms | 5.2, 4.5 | 14.2, 8.4 |
| p99, ms | 97, 33 | 77, 34 |
| processor seconds from the start to the end of the load | 311, 315 | 467, 455 |
| anonymous memory of a machine, MiB | 2,644, 2,639 | 2,965, 2,956 |
| from the restart to the last election, s | 2.7, 3.4 | 7.4, 6.7 |
| processor seconds in the first 9 s of the restart | 48, 47 | 90, 91 |

**One process is kept.** Three JVMs compile the same code three times, which takes their restart beyond the 5 s that are promised. The tail does not differ. These runs are short, so they
overstate the difference for warm processes. `server --node` remains for a machine with one node.

The nodes of a process divide its heap, its processors, `catchUpBytesPerSecond` and the disk's bandwidth for background work. The reserve is a level of the shared free space, so they keep one, but each
counts its own headroom and unmeasured writes once per node. [Before](national-run.md), three nodes on one disk passed two levels of the reserve in one step.

## Open

- Nodes of one process on separate disks divide them too.
- `node move` registers a label without moving replicas; the next change of nodes does.
- Placement does not yet prefer few peers, which would make packets larger.
