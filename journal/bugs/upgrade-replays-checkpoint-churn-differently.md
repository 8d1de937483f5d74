# Old checkpoint entries replayed by a new rule

A model found this, by an independent test of the upgrade. After 2,100 consumers had come and gone on the previous release, the same save got 428 under one
leader and 200 under the others. No release had it.

`CheckpointChanges.recordChange` spared registered consumers from eviction in every format, so a replica that replayed the old entries differed from one that loaded
an old snapshot. It now spares them only from format 4 on. A consumer that was evicted before the upgrade needs a condition for its saves, as it did then.

`CheckpointChurnTest.entriesOfFormat3EvictRegisteredConsumersToo` and `tools/reproductions/run upgrade-replays-checkpoint-churn-differently` show it.
