# The copies of an entry

## Problem

[An allocation profile](keyed-allocation.md#what-remains) attributed 4,900 of 18,700 bytes per keyed transfer to four copies of each entry, on five replicas. They were expected to cost processor time too.

## What they cost

Two profiles of all threads by processor time, before any change: five nodes at 100,000 keyed transfers/s on 14 processors of a busy machine, and one server of [the national workload](national-run.md).

| Share of all threads | Five nodes | National |
| --- | --- | --- |
| the copy for apply | 0.5% | 0.3% |
| the copy into a segment's block | 0.7% | 0.3% |
| the copy into the WAL's frame | 0.6% | 0.2% |
| compression and decompression | about 1% | about 1% |
| checksums of files | 0.3% | 0.7% |
| the collector | 3.4% | 1.0% |
| for comparison: system calls that write and fsync files | 8.7% | 6.0% |
| sockets and TLS | 8.3%, without TLS | 21% |

So no copy is worth a risk, and only those were removed that need no new rule of ownership between threads.

## Changes

- **Apply reads the log's chunk.** A `LogEntry` is now a range of an array. A cursor still presents the data from index 0, in the shard's buffer if necessary, because the index of recent records keeps positions.
- **Busy shards reuse the arrays of written blocks** (`BlockArrays`), unless a read has been given the block or another write is running.
- The status counts uncommitted records in place, a cached result is built in a buffer of the thread, and a block's index rows start at the size of its predecessor's.

An allocation profile of five nodes, for 8 s at 100,000 keyed transfers/s, after the first two changes. It is one run, and the earlier column is from a run at 60,000/s.

| Bytes per transfer | Earlier | After |
| --- | --- | --- |
| the copy for apply | 1,600 | 0, and 170 for the status, which the third change removes |
| the blocks' arrays | 1,250 | 170 |
| the decoded bundle | 1,100 | 1,070 |
| the log's chunk | 950 | 1,450 |
| the leader's entry, and its compressed form | | 600 |

No effect on speed was measured.

## Not built

| Option | Why not |
| --- | --- |
| A pool for decoded bundles | The node retains no part of a bundle, so it would work. But a reference that outlived its release would corrupt a follower's log, and the simulator redelivers messages, so it could not check that. The copy is on an I/O thread |
| Reuse of the log's chunks | The WAL, the apply threads and replies to readers all hold ranges of them, so each would need a count of references |
| The log adopts a bundle's array | A stalled shard would retain the others' memory, and the collector would [mark an object per entry](bundles.md) again |
