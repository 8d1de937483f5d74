# A message was rebuilt with a later machine version

A model found this, by an independent test of clients. After a custom machine's upgrade and a restore of the destination, a message of 1000 arrived as 900, and nothing reported it.

`MessageFinder` gave every stored record the shard's current machine version. Format 4 now stores the offset of each raise. A shard that raised its version in an earlier format
does not know that offset. If `recoverMessages` reads the version of such a record, its messages are skipped and reported.

`MessageFinderTest` and `tools/reproductions/run recovered-message-uses-later-machine-version` show it.
