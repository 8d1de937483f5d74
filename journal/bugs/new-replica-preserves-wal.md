# A node that gained a replica preserved its damaged WAL file

A model found this in an independent test of storage. No release had it.
In a restored cluster, such a node reported a possible loss although nothing was lost.

A new replica counted as one of generation 0, which the cluster had left. Ignoring every new replica would be wrong: its predecessor may lie wholly in the unreadable records.
So each record of the marker file now lists the node's shards. If one follows the last damage, and start-up found all of those replicas, only they decide about the file.

Cost: one bit per shard in that record. Without such a record, or after another restart, all replicas decide as before.

Test: `PreservedFilesTest.newReplicaPreservesDamagedWalFileOnlyIfItsPredecessorWasInIt`. Script: `new-replica-preserves-damaged-wal-file`.
