# A restored cluster could not be backed up

A model found this, by an independent test of the operator's tools. `backup create` on a restored cluster with an idempotency key always failed with
`OVERLOADED`, "the leader has not finished writing its idempotency keys".

A backup names the generation of the shard's state, and a peer that of its term. `ChunkDonor.readChunk` compared both with the term's generation. A restore
raises the state's generation without the term's, so the donor never served a backup's fetch of keys. It now compares each with the one that it names.
Fetches of history and snapshots did not have the mistake. The fix has no cost.

`RestoredClusterBackupTest` and `tools/reproductions/run restored-cluster-cannot-be-backed-up` show it.
