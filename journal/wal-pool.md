# One pool of WAL files

**Problem.** Recycled files and [archives](archives.md) had separate allocators and lifetimes, and a segment pinned its archives until all of its
64 MiB were trimmed. So heavy load kept writing into new blocks. Five writers of 512 KiB reach 1,611 MB/s over existing blocks and 1,008 MB/s
into new ones (one run of 4 and 6 s; longer runs into new blocks have given 640 to 780).

The rejected options were reasoned about, not built.

| question | rejected | chosen |
| --- | --- | --- |
| Reuse | Under the same name: start-up would open every retained file to find the log | A rename to a new ID, off the commit path. IDs then order the files and tell those that are newer than a backup |
| Growth under load | Zeros ahead of need. They go into new blocks too, and 1 / (1/0.7 + 1/1.5) is 68% of that limit | Zeros only for the reserve, and sparse files beyond it |
| Light load | Refer to the WAL and compact later. It writes the same bytes, and first reads those of all shards | Compact from memory at once. So light load is still written twice |
| Trim inside a segment | Smaller segments, which multiply the files; a copy | A rename to a smaller range |
| Full disk | | Segments never refer to the seven files of the reserve |

**Wrong guess:** that the reserve could be tracked in memory. After a restart, pinned files counted as reserve, and the full-disk test stopped
storing votes. A file's name now says whether segments may refer to it.

**Price:** reuse needs a rename, which a directory without a free block can refuse. The pool retries with other names.

## Entries beyond the log, and backups of a running node

A sealed segment can be ahead of the manifest, and the writer skipped indexes that it already held. Rewriting such a segment at each start would
copy 64 MiB and fail on a full disk, so the same rename cuts it. After a damaged snapshot the whole history is beyond the log; one entry from a
peer decides whether it stays.

The boot generation could not tell a backup from the later files of its boot. A stored bound of the IDs can, for one fsync per created file.
Random seeds then found a file that took its ID before the backup and its contents afterwards. A new ID for each use closes that.

## A fuzz target that read nothing

The WAL target named its files `wal_1` to `wal_3`, which the parser of names had come to reject. It now asserts that its files are listed.

## Measurements

The first run offered 237 MB/s to each of five processes, with a snapshot per shard every 15 s. Both designs filled a 17 GB disk within 20 s:
the entries since a snapshot stay, whatever the retention, so the pool needs the write rate times the snapshot cycle.

The second had a 2 MB snapshot per shard every 5 s and 32 MiB of retention per shard, and measured 13 s after 12 s. It is one run of each
design, on a machine with a load average of about 50. The ranges cover the three or four processes whose output was kept.

| design | MB/s per process | fsync p50, ms | arrival to durable p99, ms | directory after 25 s |
| --- | --- | --- | --- | --- |
| archives | 222 to 224 | 7.2 to 7.5 | 132 to 222 | 5.5 GB and growing |
| pool | 231 to 233 | 1.7 to 1.9 | 30 to 55 | 2.5 GB, level from 15 s |

The pacing of background work has only a unit test: its thresholds are guesses. The change was meant to shrink storage, but with pacing and
cuts it grew from 9,485 to 9,828 lines.

## Stalls beside a client with 1 MiB records

`benchmarks/greedy-client/run records` on 8 cores gave the small client a p99 of up to 630 ms. The guess was that allocation waited in the disk scheduler.
A log of the pool showed another cause. With the benchmark's 5 ms of disk delay, checkpoints lag, so the log needs 8 or 9 files, and the reserve is 7. The pool
grew beyond the reserve only when the log had no next file. Filling one is 128 writes, which took longer than the rest of the head lasted: the log stood still for 0.5 to 1 s.

The pool now allocates whenever no file is free, which is one file earlier. Completing a shorter file at once was rejected, because short files would count toward the reserve for a full disk.

| build | p99 of the small client, ms |
| --- | --- |
| before | 628, 79, 436, 507, 104 |
| after | 114, 97, 138, 86 |
| 0.4.0 | 50, 112, 54, 56; two more results were garbled |

The stalls are gone from these runs. The remaining gap was not traced. A candidate is that 0.4.0 wrote such entries once, and 0.5.0 writes them twice.

## Implementation in 0.5.0

Under heavy load, releases before 1e01aa45 left an entry's data in its WAL file and stored a reference in the segment. Such a segment is read as it is,
and pins every WAL file from its first reference to its last. All shards share those files, so a trim of a few shards may free no space at once.
When a run of files is twice as large as the data that pins it, or 1.25 times when space is low, the pinning segments are rewritten with their data.
