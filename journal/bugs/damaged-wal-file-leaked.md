# A damaged WAL file leaked after one shard's recovery

A model found this in an independent test of the files that are set aside, which caused it. No release had it.
After `unsafe-recover` of one shard, a later damaged WAL file was neither deleted nor preserved, and `inspect` exited 1 for good.

The file's name has the highest generation of the node's shards, and every shard had to become complete in exactly that one. Each now has to be complete in the generation that it had at start-up, at most the file's.
This changes no format.

Test: `PreservedFilesTest.damagedWalFileIsDeletedOnceShardsOfDifferentGenerationsAreComplete`. Script: `damaged-wal-file-leaks-after-partial-recovery`.
