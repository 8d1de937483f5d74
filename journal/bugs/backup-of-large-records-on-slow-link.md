# A backup of large records failed on a link of 1 MB/s

A model found it, by an independent test of the [fix for slow links](backup-fails-on-slow-link.md). Two chunks of 1 MiB took longer than an attempt, so each was requested again, and the duplicates saturated the link.

The client already awaited a page of records for as long as its connection delivered bytes. It now treats a chunk in the same way.

`DelayedReadTest.doesNotRepeatTheFetchOfAChunk` fails without the fix. On processes: `tools/reproductions/run backup-of-large-records-fails-on-slow-link`.
