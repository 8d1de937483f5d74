# Catch-up: snapshot first, then gaps

## Problem

A replica 2 GB behind fetches segments while its peers compact them. It must end with every retained record, must not
hold compaction back, and may be needed for a majority long before 2 GB have arrived.

## Options

1. **Pin a manifest** (snapshot, segments and log) on one donor, copy it, install it atomically. A leader change restarts
   the plan, pins need byte limits, and "needed for a majority" and "repair a damaged segment" are two more modes.
2. **Replay the Raft log from segments.** One protocol, but the replica applies 14 million records, and compaction forces
   a snapshot path anyway.
3. **Always install the snapshot first, and treat the missing history as a gap** that any peer can fill.

## Decision

Option 3. The replica is useful for a majority after a few megabytes. Gaps survive crashes and leader changes because they
are a property of the stored files, and a damaged segment is just another gap.

Only the snapshot file and the in-memory log after it are pinned, under a lease. Segments are referenced for the duration
of one read. No longer pin is needed: a donor deletes only below the trim offset, which is replicated, so what disappears
during a transfer is exactly what the receiver would have deleted on arrival.

The cost is that a voter can lack old records for a while. So a replica that lost data asks for its Rejoin only when it
has no gaps, and a replica with gaps is neither promoted nor given leadership by transfer.

## Entries that are evicted during the transfer

The pinned log is limited to twice the log cache. If more was written during one snapshot transfer, the pin ended and the
transfer restarted, for as long as the load lasted. Four of 100,000 simulator seeds failed that way.

| Option | Assessment |
| --- | --- |
| Pin without a limit | A slow receiver exhausts the donor's heap |
| The receiver pulls committed entries, as it does for gaps | A second way into the Raft log, with its own safety argument |
| The leader reads evicted entries from its segments and sends ordinary `AppendEntries` | Chosen: the follower and the messages do not change |

The leader now keeps requiring the base at which the follower fell behind, not its current base. Each receiver has its own
lease, which outlasts the eviction. With this change alone on ca523e4, seeds 51799, 52213, 53617 and 63335 go from a timeout
after 60 simulated seconds to passing in 4 to 11. Segments are still not pinned: if a trim and a newer snapshot also
delete those entries, the follower gets a second snapshot.

## Transfer rate

`chaos compaction-race` fetched 2.7 GB in 78 s on an overloaded machine, which is 7.5 ms per 256 KiB chunk. Storage alone
moves 190 to 290 MB/s, decoding and encoding included, so that was not the first limit. The round trip was: each chunk
waited for both event loops twice, the donor's reader and the receiver's writer.

A fetch now asks for up to eight chunks. Its last chunk names the next index, so the next fetch overlaps with the import.
Shards divide one burst of the pacer among them, so 40 transfers still ask for one chunk each. One larger chunk would have
been simpler, but a 2 MiB array needs contiguous heap regions.

Five nodes with 1 GiB heaps ran 25,000 transfers/s on a million accounts, with 2 GB of 64 KiB records in one shard. One node
was wiped. Times run from its start command to the Rejoin of all 41 replicas, and include 2 to 4 s before the first byte.
The rows were not alternated, and other work kept the 32 cores at a load average of 60 or more.

| Version | Fetched, GB | Seconds | MB/s after the first byte | Worst one-second p99 of commits, ms |
| --- | --- | --- | --- | --- |
| One chunk in flight | 2.44, 2.57 | 20.6, 20.0 | 130, 144 | 30, 18 |
| Eight chunks, overlapped | 2.16, 2.16, 2.32 | 11.8, 10.6, 13.0 | 249, 246, 261 | 39, 52, 71 |
| The same, paced at 512 instead of 300 MiB/s, with earlier GC cycles | 2.74, 2.80 | 12.6, 12.7 | 283, 298 | 24, 41 |

The change nearly doubles the rate, and raises the commits' tail while it lasts. No run met the goal of 10 s, though each
fetched more than 2 GB. The second row had degenerated collections of 72 and 92 ms on a donor; the third had none (see below).

A 70% higher pace gained only 15%, so the default stays. The rate now equals that of storage alone. The next limit is
probably the receiver's one segment writer, which decodes, encodes, writes and fsyncs every 4 MiB in turn; it was not
profiled. The full-size `compaction-race` was not repeated.

### The pacer is the limit when cores are free

`benchmarks/other-paths.py --only catch-up` repeats that measurement. Under a profiler on 18 cores it took 12.0 s. The receiver's
segment writer used 35% of a core, of which `pwrite` took 40% and fsync 25%, and its compilers used more than a core.
The following wipes ran in turn on one cluster with 32 cores, at a load average of 22:

| Pace, MiB/s | MiB per fsync | Chunks per fetch | Fetches awaiting import | GB | Seconds | MB/s in the large shard |
| --- | --- | --- | --- | --- | --- | --- |
| **300** | **4** | **8** | **1** | 2.08 | 8.8 | 315 |
| 800 | 4 | 8 | 1 | 2.08 | 7.6 | 435 |
| 800 | 4 | 8 | 3 | 2.26 | 7.5 | 430 |
| 800 | 16 | 8 | 4 | 2.20 | 6.8 | 550 |
| 800 | 16 | 16 | 2 | 2.20 | 6.8 | 510 |

About 2 s of each are the node's start. The defaults meet the goal and stay, because the transfer already raises the commits'
one-second p99 from 2 ms to about 7, and a faster one to 10 to 14.

One later run took **49 s**. Thread affinity confined the nodes' background threads to nine CPUs, on which about 30 threads of builds
were runnable, and the disk was slower than usual in the same minutes. The two causes were not separated. A repeat without affinity, at a
load average above 30, took 10.0 s, and the commits' p99.9 was 56 ms, the node's stop and start included. So the goal that it at most doubles is missed.

## Elections while nodes are replaced

Replacing all five nodes at 25,000 transfers/s once caused 58 elections, at a load average near 100. That run's logs show no
degenerated collection, and its cause is not established. A repeat sampled each event loop's scheduler state beside the GC
log. All its 10 elections followed one **degenerated collection of 320 ms on a donor**. Shenandoah started its cycles with
about 100 MB free, and serving catch-up raised the allocation rate enough to use that up before marking ended.

| One run each, 1 GiB heaps | Load average | Degenerated pauses | Elections | Slowest transfer | Final check |
| --- | --- | --- | --- | --- | --- |
| Before | 57 to 75 | 65, 95 and 320 ms | 10 | 303 ms | passed |
| `ShenandoahMinFreeThreshold=20`, with both changes above | 40 to 51 | none | 0 | 87 ms | passed |

## Implementation in 0.5.0

The leader reads evicted entries ahead, twice as fast as the log grows. If a follower stores them but does not gain, the leader limits that shard's
appends to 8 MiB/s for half of the time (`AppendThrottle`). If the lag still grows for 5 s, the leader's status says that the node cannot catch up,
and the leader halves the shard's throughput every 5 s, down to 8 MiB/s, until the follower gains.

A snapshot holds neither records nor keys, and its receiver may be one of the majority that acknowledged them. So a trusted replica first
applies and fsyncs the entries of its own log that the snapshot shows to be committed (`TailResolver`).

Snapshots, records and keys use one transfer, in windows of up to 32 chunks (`ChunkReceiver`, `ChunkDonor`). A late chunk is fetched again only if a probe
shows that it was lost. A donor's timeout does not run while its connection delivers data, here or in a recovery's copy of the log. Backups read from the same donor, one chunk per call.
