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

## Wrong guess

The pause after slow queries was suspected, because it measures the wall clock. The third row shows that stalls alone do nothing: they hit queries only in proportion to the queries' own time, and 100 ms of pause are deferred. It is unchanged.
