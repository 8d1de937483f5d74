# Retention deleted records within its limit

A model found this by an independent test of disks. With `retentionBytes` of 8 MiB, 40 records of 1 MiB and then 5,000 small ones, 4,000 of the small ones were deleted.

`HistoryCatalog.findRetentionOffset` assumed records of equal size within a segment. It now takes the offset from the block table and rounds down to a block. `BlockTableCache` reads the table of a sealed segment in the background; until then the whole segment stays.

A segment that a restart has cut has only an estimated size, so it counts as empty. Each such segment makes its shard retain up to 64 MiB more. The cache holds two tables per replica.

Tests: `UnevenRecordSizesTest` and `tools/reproductions/run retention-deletes-records-within-limit`.
