# `backup read` omitted the archive after a recovery

A model found this, by an independent test of the operator's tools. After a `confirm-copy` that lost nothing, `backup read` printed 2 of 11 records, and said that no
backup had copied the others.

`Backup.readRecords` read only the files of the cut's generation. A manifest of format 3 now holds, per shard, how far the previous backup's records have survived, and
the command reads earlier generations up to there. The same value reveals records that replaced lost ones and were trimmed before the next backup, which `create` and
`verify` took for archived. Across a recovery that an earlier release backed up, the value is unknown, so those records still need `--backup N`.

`ArchiveAcrossGenerationsTest` and `tools/reproductions/run backup-read-omits-archive-after-recovery` show it.
