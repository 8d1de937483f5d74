# Archives: writing each byte once

Every entry was written to the WAL and again to a segment, and five nodes saturated one disk below 1,000,000 transfers/s.
A [prototype](capacity.md#wal-files-kept-as-segments) gained 30 to 46% but never freed a file. These are the decisions that
completed it (`8d2551f`). [Capacity](capacity.md) has the throughput, and [Storage](../docs/storage.md#the-pool) the behaviour.

## Decisions

The rejected options were reasoned about, not built.

| question | rejected | chosen |
| --- | --- | --- |
| When to archive | By byte rate: a fast disk then fills archives with padding | By the average entry data per frame, which rises exactly when the disk is busy. Peak load stays far below the threshold |
| Which files | Keep any WAL file, as the prototype did. The recycled pool drains, and with it the ability to vote on a full disk | Archives are a separate kind of file, supplied beside the unchanged pool |
| Allocation without zeros | Growing files. A truncated newest file would look like a torn write, and lose acknowledged entries silently | Sparse files of full size. Each write allocates one more page, which takes the last frame if space runs out |
| Liveness | Counts per archive and segment, which start-up would have to read | A segment's name holds the range of its archives and its archived bytes. Start-up opens at most one released archive that holds frames |
| Finding the live WAL | A rename on release, which races with readers | Archives are used in ID order, and their frames are salted with the ID, so a reused file looks empty |
| When to rewrite | When one archive is half trimmed. A rewrite also thins its neighbours, so retention would end up copying the whole log | When a run of archives exceeds a multiple of all data that pins it. One linear sweep finds such a run |
| Deletion order | At once. A crash could restore a trimmed segment without its archive, which looks like damage | After the segment's deletion is durable |
| Trim on a full disk | The old reserve of 512 MiB. Up to 40 segments must be rewritten before the first archive is free | The reserve grows by that amount, and a disk that is too small for it never archives |

The price: a trim of a few shards frees nothing until half of the archived data is gone, a lost archive costs one segment of every
shard, and scans read from the disk.

## What went wrong afterwards

| fault | evidence | change | result |
| --- | --- | --- | --- |
| Replay waited for the disk once per entry. The guess that the kernel's 8 MiB readahead would cover it was wrong | Restart of five nodes after 20 s at 1,000,000/s: 16.8 s and 958,000 reads | Scans prefetch 1 MiB chunks (`718a55b`) | 7.5 s and 12,000 reads, of the same 14 GB. One run each; another change shortened the replay in between |
| A scrub step held the reader, on which Resolves wait | Reader tasks of up to 137 ms at 1,000,000/s | One block per step in segments with references | Not measured by itself |
| Retention leaves a few slow shards pinning 100 archives, seconds before it trims those too | 222 MB/s of reads at second 35 of a run | Under heavy load, rewrites wait for 60 s (`d9bdc9b`) | Under 15 MB/s of reads from second 3 to 47 of the next run |

## Verification

At the time of `8d2551f`, 10,000 simulator seeds passed with 2,007,279 reads of archived entries, 307,983 reused archives and
107,933 deleted ones, and so did `chaos compaction-race` at full size. The simulated disk now has sparse files.

The storage tests catch five seeded bugs: no directory fsync before an archive is freed, no file ID in the salt, references into a
released archive, a reference to a truncated entry's data, and no extra page. The last survived at first, because the test's full disk
regained the space of the unused archives.
