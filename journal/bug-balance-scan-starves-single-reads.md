# Open: a scan of balances delays the single reads of its shard

A model found it, by an independent test of the [flow control of queries](bug-query-checks-stall-writes.md), which caused it. With round trips of 200 ms between nodes and 16 queries of 4,096 balances in flight,
single reads of that shard took up to 10 s, and 4% failed in two of three runs. 1e01aa45 took at most 1.9 s. No answer was wrong, and writes continued.

`UnconfirmedQueries` divides 512 KiB evenly among the shards, so with 40 shards one large query fills a shard's window for a round trip. Sharing the window within a node has not been tried.

Expected failure: `balance-scan-starves-single-reads`.
