# The replay of a lost repair paid a skipped orphan again

A model found this in an independent test of recoveries. Keys that started with `repair:` or `shard:` were exempt from the refusals after `--skip-orphans`, but one recovery's corrections are the next one's lost requests.

Only `repair:GENERATION:`, with the shard's current generation, is exempt now. No lost request can have that prefix. The cost: a missing debit needs the prefix too, if the suspense account is on a skipped shard.

`OrphanScenarioTest.replayOfASkippedOrphanIsRefusedForGood` fails without the fix, as does `tools/reproductions/run replayed-repair-pays-skipped-orphan-again`.
