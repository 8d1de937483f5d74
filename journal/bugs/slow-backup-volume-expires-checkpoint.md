# A backup onto a slow volume lost its checkpoint

**Found by** a model that tested the operator's tools. 1e01aa45 did not have the bug, because its checkpoints never expired.

**How it showed.** With eight shards and file uploads of over 15 s, `backup create` copied everything and then failed, because the retention had passed its checkpoint.

**Cause.** The replies of a renewal queued in the executor whose threads were all blocked in writes, so the checkpoint expired.

**Fix.** A renewal does no blocking work, and runs in the thread that delivers its reply. It has no cost.

**Tests.** `BackupScenarioTest.backupRenewsItsCheckpointDuringSlowWrites`, which fails without the fix, and the script `slow-backup-volume-expires-checkpoint`.
