# At a hidden quota, a trim that kept a few records freed no space

In an independent test, a model filled a quota and trimmed all but 20 records of each shard. 40 s later appends still got `DISK_FULL`.

`SegmentRewrite` required free space for the whole source, 34 MiB, although it copies only the retained entries, and the pool had given up only 24 MiB.
If the whole source does not fit, it now measures the retained entries step by step, and starts the copy if they fit. An estimate from record counts would start
copies that fill the disk when records differ in size. The cost is a second read of those entries; an attempt that does not fit reads about as many bytes as are free.

Tests: `DiskSpaceTest.rewriteNeedsFreeSpaceOnlyForRetainedEntries` and the script `partial-trim-frees-no-space-at-quota`. Both fail without the fix.
