# A confirmed copy of 0.4.0 committed a never verdict

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. A majority had stored a deposit only in a later term, as in Raft's figure 8. The original then answered never, and `confirm-copy` of the copy committed it.

Release 0.4.0 does not record which entries arrived after their term, and `KeptPrefix` counted them all as acknowledged. When a directory below format 4 opens, every entry of its tail
that precedes the replica's stored term is now marked as late. Entries of the stored term cannot be late.

If such a copy was taken during an election, writes that were acknowledged in about the last 120 ms of the earlier term may get `HISTORY_LOST`, and are in a `lost-history` file.

`UnmarkedTailTest` fails without the fix. On processes: `tools/reproductions/run confirm-copy-of-old-release-commits-never`.
