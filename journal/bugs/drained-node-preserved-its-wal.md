# A drained node preserved its damaged WAL file

A model found this in an independent test of the files that are set aside, which caused it. No release had it.
Complete majorities had replaced all its replicas, but the node reported a possible loss.

A WAL file without replicas was always preserved. It is now deleted if the replicas were removed in its generation, and left no preserved file.
This changes no format.

Test: `PreservedFilesTest.damagedWalFileIsDeletedOnceEveryReplicaIsRemoved`. Script: `drain-of-damaged-node-reports-lost-history`.
