# One fetch closed the snapshot lease of all receivers

Found by a model, in an independent test of cases that a review suggested: `fetch-past-end-closes-shared-snapshot-lease`.

A read outside the file returned no bytes, as that of a damaged file does, so `SnapshotLeases` closed the lease. Such a fetch now matches no lease.
Test: `ReadLimitScenarioTest`.
