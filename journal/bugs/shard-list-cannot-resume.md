# An interrupted recovery of a list of shards could not be repeated

A model found this in a test of the commands. After `unsafe-recover --shard LIST` was killed, the same command failed, because the shards that it had recovered had a trusted majority.

`GenerationPlanner.selectShards` now skips such a shard if it is in a generation above 0. A healthy shard that was never recovered is still refused, as a likely typing error. The fix has no cost.

Test: `RecoveredShardsScenarioTest.repeatedCommandRecoversOnlyTheRemainingShardsOfItsList`. Script: `tools/reproductions/run unsafe-recover-shard-list-cannot-resume`.
