# A scan of balances delayed the single reads of its shard

A model found it, by an independent test of the [flow control of queries](query-checks-stall-writes.md), which caused it. With round trips of 200 ms between nodes and 16 queries of 4,096 balances in flight,
single reads of that shard took up to 10 s, and 4% failed in two of three runs. 1e01aa45 took at most 1.9 s. No answer was wrong, and writes continued.

`UnconfirmedQueries` divides 512 KiB evenly among the shards, so with 40 shards one large query fills a shard's window for a round trip. All queries waited in one queue, and expired there after 1 s.

`ReadQueue` now has a second queue for queries above 1 KiB. A large query follows the small ones that arrived before it, or before the previous large one ran. The windows are unchanged.

| Option | Slowest single read | Scan queries, and failed ones | Longest stall of `balance-queries-stall-writes-on-slow-link` |
| --- | --- | --- | --- |
| One queue | 9.6 s | 85, 1 | 2.3 s in an earlier run |
| Two queues (kept) | 0.9 and 1.1 s | 85, 5 and 81, 2 | 2.7 to 3.0 s in four runs |
| That, and a shard exceeds its share while its node has less than 128 KiB in flight | 1.2 and 1.3 s | 272, 0 and 240, 0 | 3.1 to 4.9 s in five runs |

All ran on three cores of a busy machine. The last option came too close to the limit of 5 s for writes.

## Cost

The scan itself stays slow: with 40 shards, a shard answers one such query per round trip, and a query that waits longer than its client retries fails. While small queries overload a shard, it runs about one large query per second.
A small query with a large answer still counts as small.

## Tests

`QueryConfirmationScenarioTest.smallQueryPassesABacklogOfLargeOnes` and `smallAndLargeQueriesAlternate` failed without the fix, as did `balance-scan-starves-single-reads`.
