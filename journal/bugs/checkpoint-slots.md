# One consumer could take every checkpoint

Found by a model, in an independent test of limits and access control. In `consumer-takes-all-checkpoint-slots`, one identity saved 1,024
checkpoints, and backups and other consumers failed.

A leader now keeps the last 128 for identities with fewer than 8 (`CheckpointQuota`), so one identity can create 896. Existing checkpoints stay.
Test: `ClientQuotaScenarioTest`.

A model then found that two identities with 470 checkpoints each were refused, because the limit of 896 applied to the shard's total (`checkpoint-quota-refuses-identity-below-limit`).
It now applies to each identity, and only the last 32 are kept for those with fewer than 8. Test: `ClientQuotaScenarioTest.twoIdentitiesShareMoreCheckpointsThanOneMayHave`.
