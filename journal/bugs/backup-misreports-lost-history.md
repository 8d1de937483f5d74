# A backup reported too little or too much lost history

A model suspected both in an independent test of the operator's tools, and the simulator reproduced them.

`backup create` failed with the first shard whose archived records were lost, but `--generation` accepted the losses of all shards. So nobody was told to reconcile the others.
`BackupJob` now checks every shard, and names each loss and the highest generation.

It finds a loss by reading at the end of the last backup. If that offset was abandoned, the read also got `HISTORY_LOST`, although the backup held nothing that the generation had lost.
A loss now needs a surviving offset below that end. Neither fix has a cost.

Tests: `backupNamesTheLossOfEveryShard` and `backupWhoseLastCutLiesInAbandonedRecordsReportsNoLostHistory` in `RecoveredShardsScenarioTest`.
