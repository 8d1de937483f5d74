# Open: `tail --generation` reports a loss of records that have survived

**Found by** a model that read the code, and by another in an independent test of the clients.

**How it shows.** Shard 1 is recovered in generation A, and `tail --generation A` follows both shards. Shard 0 is then recovered in B, and keeps every record.
`tail` resumes with A, and gets `HISTORY_LOST` with `survivingOffset` 0 for shard 0.

**Cause.** `PositionOptions` [maps A to the generation of shard 0](tail-omits-shard-of-earlier-generation.md) only while A is the later one. `GenerationHistory` takes a generation that its shard never had for a discarded one.

**No fix was run.** If shard 0 was recovered in A too, and its recovery in B started from a copy that predates A, the shard and the metadata end in the same state, and the loss is real.
The message now names both causes. A reader that passes each shard its own generation is not affected.

**Test.** `cluster-generation-understates-surviving-offset` is the expected failure.
