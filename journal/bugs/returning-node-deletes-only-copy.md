# A returning node deleted the only copy of records or keys

Models found this by independent tests of operators' tools and of cases that the manual suggested. When the chosen survivor was still catching up, another node deleted 3,000 records or 15,000 keys that only it had.

A replica with lost history deleted all its files after it had saved the conflicting entries. It now [sets them aside](recovery-deletes-intact-files.md). Its successor imports the records before the first conflict from those files, and then serves them to its peers. A restart in between, or a conflict that reaches back into the leader's gap, leaves them only in files. Its keys always stay there. The same renaming protects a removed replica whose history precedes the shard's generation.

A snapshot of a later generation deleted all keys. They now stay in service if the donor's digest matches the replica's last committed entry. A donor with a gap there has no digest, so the snapshot's table of terms counts too, but only if that donor lacks keys. Otherwise the runs are set aside. An equal term counts only with [the same leader](equal-terms-keep-lost-keys.md). Such a replica also resolves its uncommitted tail before the install.

`DigestReply` has one more field, and a reset replica needs space for two copies until it is complete.

Tests: `IncompleteReplicaScenarioTest`, `PreservedFilesTest`, and `tools/reproductions/run` with `returning-node-deletes-only-copy-of-lost-records`, `offline-recovery-deletes-only-copy-of-keys` and `online-confirm-copy-deletes-only-copy-of-keys`.
