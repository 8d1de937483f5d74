# Open: a skipped orphan's refused UUIDv7 commits after the acceptance and `--new-keys-since`

A model found this in an independent test of related fixes. That refusal is not stored. [An unfinished patch](../experiments/refusals-after-a-recovery.patch) addresses it.

Expected failure: `retried-uuid7-of-skipped-orphan-pays-again`.
