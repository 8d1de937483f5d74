# `tail --generation` omitted the shards that were not recovered

A model found it in an independent test. After a recovery of one shard, `tail` with the new generation printed nothing of the others, and no error.

The command has one generation for all shards, but a shard that lost nothing keeps its own. It refuses a later one with the retriable
`UNAVAILABLE`, because a leader that missed its recovery must do so, and a subscription retries without a limit.
`PositionOptions` now uses the shard's generation if the metadata knows the requested one and lists no later loss of that shard. Otherwise the command fails.
The cost is one `describe` for each such shard.

A Java subscription with such a generation still waited. After a failed poll with a generation that the metadata does not list for its shard, it now describes the shard,
and fails with `INVALID_REQUEST` if the shard is current and its generation is earlier. Other subscriptions make no further call.

An earlier generation of another shard still [reports a false loss](tail-reports-false-loss.md).

Tests: `PartialRecoveryTest.tailWith*`, `subscriptionFailsWithAGenerationThatItsShardNeverHad` and the script `tail-omits-shard-of-earlier-generation`.
