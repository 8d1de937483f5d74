# Reads of a hot balance took several round trips, and filled their window

At 300,000 transfers/s with one of three regions down, [ten balance reads timed out](../regions-first-run.md#what-follows) after 10 s, and reads had a p99 of 2.5 s. The errors named one shard.

## Cause

A check named the leader's commit index, which the followers of a [delegated commit](../delegated-commit.md) had passed. If a balance had changed since, their votes differed, and the check was repeated at the last index.
A check of several queries was then split, and each part began again at the commit index. A shard may hold about 790 unconfirmed reads, so the shard with the hottest account could not keep up once a round trip took 60 ms.

`RegionalQueryScenarioTest` has a bare majority in two regions, 40 shards, and 3,000 reads and 1,000 deposits per second on one shard, for 2 s. With stolen time, every 500th query stalls the leader for 5 ms. Cells are the median and the longest wait in simulated ms.

| Round trip | Balance changes | Stolen time | Before | After |
| --- | --- | --- | --- | --- |
| 20 | yes | no | 69; 103 | 20; 24 |
| 20 | yes | yes | 67; 103 | 20; 27 |
| 80 | no | yes | 80; 86 | 80; 90 |
| 80 | yes | no | 654; 1,077, and growing | 80; 83 |
| 80 | yes | yes | 471; 1,022, and growing | 80; 90 |

## Fix

A check names the highest index that the leader has delegated. A follower commits beyond that only on a later message of the same connection, so none has passed it. The leader runs the queries again at that index, and returns
whichever of its two sets of answers gets a majority. It has applied that index by then, so no later read goes back in time. The limit of 100 ms on a vote's delay now excludes the round trip, and the error names all causes of a wait.

The price is a second execution on a distant leader while entries are in flight, and that such a read waits for their commit: a slow disk among the majority now delays it too.

## Two more causes

On 27 machines, at 1,000,000 transfers and 100,000 reads per second on 120 shards, 3,859 reads of the hottest shard still failed, without any fault.

- **The window was an equal share of the node's memory**: 264 reads at 120 shards, although a node led only four or five of them. Small queries now take `QueryBudget`, which the shards of a node share,
  before their shard's own window. A voter queues checks beyond its share from a like budget. Large queries keep their equal share.
- **A check that began while no majority was reachable went to too few voters**, and was repeated only after the 750 ms for a lost one. As the oldest check, it paused all queries of the shard meanwhile, which expire after 1 s.
  A peer counts as unreachable after a short silence, or while its connection is congested. Such a check is now sent at the first tick with a reachable majority. Whether this happened in that run is unknown.

The same scenario with 120 shards gave these medians and longest waits, in simulated ms:

| Round trip | Reads/s | Further delay | Before | After |
| --- | --- | --- | --- | --- |
| 60 | 5,000 | none | 307; 532, and growing | 64; 70 |
| 100 | 20,000 | none | 1,001; 1,101, and 80% failed | 104; 109 |
| 60 | 5,000 | one voter lags by 150 | 1,001; 1,204, and 48% failed | 203; 213 |
| 0 | 6,000 | the nodes take turns to be silent for 150 | 249; 758, with only the first fix | 1; 240 |

Answering all waiting copies of one query by one execution was not built. It would serve a hot key at any rate, but leave the limit of 31,000 reads per round trip for a whole cluster, however many nodes it has.

## Wrong guess

The pause after slow queries was suspected, because it measures the wall clock. The third row shows that stalls alone do nothing: they hit queries only in proportion to the queries' own time, and 100 ms of pause are deferred. It is unchanged.
