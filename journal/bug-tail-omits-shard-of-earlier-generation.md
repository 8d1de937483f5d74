# `tail --generation` omitted the shards that were not recovered

A model found it in an independent test. After a recovery of one shard, `tail` with the new generation printed nothing of the others, and no error.

The command has one generation for all shards, but a shard that lost nothing keeps its own. It refuses a later one with the retriable
`UNAVAILABLE`, because a leader that missed its recovery must do so, and a subscription retries without a limit.
`PositionOptions` now uses the shard's generation if the metadata knows the requested one and lists no later loss of that shard. Otherwise the command fails.
The cost is one `describe` for each such shard. A Java subscription with a generation that its shard never had still waits.

Tests: `PartialRecoveryTest.tailWith*` and the script `tail-omits-shard-of-earlier-generation`.
