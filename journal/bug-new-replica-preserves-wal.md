# Open: a node that gains a replica preserves its damaged WAL file

A model found this in an independent test of storage.
In a restored cluster, such a node reported a possible loss although nothing was lost.

A new replica counts as one of generation 0, which the cluster has left. Not tried yet: ignore replicas that were created after the damage.

Expected failure: `new-replica-preserves-damaged-wal-file`.
