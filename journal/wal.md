# The shared write-ahead log

Figures are from the benchmark behind `benchmarks/storage.sh`: five processes on one virtual ext4 disk, Java 17, ZGC, 7 s
measured after 5 s, and the process with the worst result. The 32 cores and the disk were shared with builds and other tests
(load average 12 to 66), so tails mostly show that noise. Repeat the runs on a quiet machine before relying on a tail.

## Frames start on a new page

Rewriting a partly filled page puts acknowledged bytes at risk in a torn write. So each group commit takes whole pages. At
25,000 entries/s this turns 4.7 MB/s of entries into 8 MB/s or more of WAL (about 2,000 fsyncs/s), far below the disk's bandwidth.

Only one frame is ever unsynced. That gives the damage rule for free: a valid frame proves that everything before it was fsynced.
Several flushes in flight would need an explicit fsynced position in each frame, and [gained nothing](tail-latency.md#variants-of-the-commit-path). The last frame has no
successor, so an idle or stopping node appends a marker. A file's last frame names the next file, or a deleted newest file would go unnoticed.

Records form a byte stream across frames and files, so the largest entry does not set a minimum file size. Files keep their
names when recycled, which keeps directory fsyncs off the commit path.

## How to flush

Three alternating runs at 25,000 entries/s per process, in microseconds:

| variant | write and fsync p50 | write and fsync p99.9 | arrival to durable p50 | arrival to durable p99.9 |
| --- | --- | --- | --- | --- |
| direct write, fdatasync (kept) | 395, 384, 365 | 3189, 5254, 1969 | 910, 904, 768 | 6836, 29233, 5329 |
| buffered write, fdatasync | 453, 376, 380 | 5384, 2171, 2207 | 1201, 780, 792 | 11545, 5301, 40654 |
| direct write with O_DSYNC | 417, 362, 352 | 4582, 2427, 2211 | 1068, 778, 746 | 8661, 5854, 26433 |
| kept variant without segments and snapshots | 389, 351, 331 | 2838, 1321, 1949 | 845, 702, 682 | 4736, 2792, 17217 |

The three variants do not differ by more than the noise. The guess that O_DSYNC saves a device round trip was wrong here: this
disk has no FUA, so the kernel still sends a write and a flush. Direct writes were kept for a safety reason: after a failed
buffered fsync, the page cache can show a restarted process bytes that are not on disk. An explicit fdatasync was kept because
the simulated disk can crash between the two calls. The others are `experiments/wal-buffered-writes.patch` and `experiments/wal-dsync-writes.patch`.

Background work cost 1.4 to 1.9 times in p99.9 in these runs. Two later pairs at a load average of 25 to 40 showed no
consistent difference (11.1 and 16.6 ms with it, 13.3 and 12.6 ms without). No run reached 2 ms.

## Recycling

A checkpoint fsyncs each shard's segments, spread over the growth of the WAL, and rewrites what is left. Rewritten entries have
their own record type. As ordinary appends they would discard the later entries, and a crash halfway would lose those.

A checkpoint never depends on segments: if they cannot be written, the entries are rewritten instead. So votes are still stored
on a disk without a free byte. The price is that entries stay on the heap until their segment is fsynced.

## Allocation must not queue behind segments

Under overload (300 MB/s offered per process in 54 KB entries) waits reached one second although no fsync took over 40 ms. The WAL
had run out of files, because each 256 KiB allocation step waited behind the backlog of segment writes.

| allocation runs on | longest wait, ms | MB/s per process |
| --- | --- | --- |
| the segment writer | 991, 1067 | 197, 194 |
| the reader (kept) | 219, 65, 403 | 214, 209, 196 |

Each byte is written twice, so five processes at 200 MB/s are at this disk's limit of about 2 GB/s. Reaching 300 MB/s needs WAL files kept as segments: see [archives](archives.md).

## Bugs found

| bug | found by |
| --- | --- |
| False `COPIED`. A killed process left its boot record unsynced; the next boot rewrote the other identity file before fsyncing the WAL; a power loss then restored the older record | the crash model, with repeated crashes |
| An unreadable WAL sector stopped start-up, and frames that became readable again could outrank the new log | reading the code against the damage rules |
| A second open of a directory within one JVM released the first one's POSIX lock | the `FileLock` documentation |

`CrashRecoveryTest` caught each of five seeded bugs: no segment fsync, no page alignment after it, truncating rewrites, an
installed snapshot that keeps the old tail, and no directory fsync for a snapshot.
