# Partly open: the replay of an orphan that an earlier release skipped paid again

A model found this in an independent test of recoveries.
A cluster was upgraded from 1e01aa45 between `--skip-orphans` and the replays, and the payee got 2,500 for 1,250.

Format 3 did not record the skipped destinations. Each leader of a shard that was upgraded in the stage `replays` now reviews every pair again, and logs the destinations with unidentified orphans as skipped.
A replay that sends a message gets `UNAVAILABLE` until the format has risen and its destination is reviewed.

The cost: such a replay waits for a destination that is down, and a trimmed orphan of an older recovery counts as skipped too. A shard that the earlier release has already opened is not reviewed in this way.

`OrphanScenarioTest.upgradeBeforeTheReplaysRepeatsTheSearch` fails without the fix, as does `tools/reproductions/run upgrade-before-replays-pays-skipped-orphan`.
