# After the skip of an unreachable shard, Resolves got `HISTORY_LOST` while status was healthy

A model found this in an independent test of related fixes.

**Cause.** Status read only the logged key losses, and the refusal also the skipped shards.

**Fix.** Both use `ShardState.getLatestKeyLossMillis`.

**Cost.** Status has a problem after every skip, until the loss is accepted.

**Tests.** `OrphanScenarioTest.orphanAtAnUnreachableDestinationIsNotResolvedAsNever` and `skip-refuses-cancellations-while-healthy`.
