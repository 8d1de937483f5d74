# One consumer could take every checkpoint

Found by a model, in an independent test of limits and access control. In `consumer-takes-all-checkpoint-slots`, one identity saved 1,024
checkpoints, and backups and other consumers failed.

A leader now keeps the last 128 for identities with fewer than 8 (`CheckpointQuota`), so one identity can create 896. Existing checkpoints stay.
Test: `ClientQuotaScenarioTest`.
