# A slow disk under a bare majority

## Problem

With a region down, every shard needs each of its three live replicas. In [the third national run](national-run.md#the-third-run), three machines had slow disks, leaders stepped down 235 times, and transfers waited for up to 64 s.
[Limiting one disk](national-tail.md) to 50 MiB/s reproduced that.

## What a node writes

One node with six shards of 5 million accounts took 45,000 keyed transfers/s of 128 bytes, which is the national workload's load per shard. These are its `disk_written_bytes_total` and `disk_syncs_total` over 90 s, before the changes below.

| Target | Bytes per transfer | Minimum | fsyncs/s | What it holds |
| --- | --- | --- | --- | --- |
| WAL | 300 | 152 | 786 | A command of about 223 bytes, the credit, and about 36 of padding. The minimum is the payload, a binary key and the record key |
| segments | 301 | 0 | 4.0 | The same entries, their results and indexes |
| snapshots | 273 | about 25 | 0.2 | 61 MB per replica. The minimum is the two changed rows |
| keys | 75, and up to 125 later | about 40 | 0.8 | Flushes and merges |
| directory, marker and file IDs | 0 | 0 | 4.2 | |
| **all** | **949** | **about 220** | | |

That matches the 165 MB/s of a machine with 167,000 records/s. **On a disk that keeps up, these bytes were not cut.** A snapshot is due when the log equals its size, so its cost per transfer does not depend on the state, and falls only if a restart replays more.

| Option | Gain, calculated | Why not |
| --- | --- | --- |
| Half as many snapshots | 137 bytes | A restart replays twice as much, and has no margin |
| Changed pages only | none | Credits go to random accounts: 480,000 writes between two snapshots change each of about 8,000 pages |
| Changed rows only, with a full snapshot after every tenth | about 220 bytes | Not built, and the best next step. It needs a new method of `StateMachine`, and chains of files in transfers and backups. An [earlier entry](snapshot-volume.md) called it the log again; that was wrong, since two rows take a tenth of their commands |
| Bit-packed columns | about 55 bytes at the same replay | A slower load |
| Segments that refer to the WAL | 260 bytes | [Removed before](wal-pool.md), because shared files pin each other |
| A shorter keyed command | about 100 bytes | A new replicated format for a tenth |

So a third of the bytes can wait, and the design makes them wait when the disk is slow.

## Deferrable writes yield

[Storage](../docs/storage.md#commits-go-first) has the rules.

| Choice | Reason |
| --- | --- |
| The signal is the WAL's own wait, and each node measures it | It needs no estimate of the bandwidth and no shared state, and also yields to other processes |
| The wait is weighted by duration, and must last for two windows of 200 ms | A mean over fsyncs hides a stall among hundreds of fast ones. Single outliers are common on shared hosts, and must not lengthen restarts |
| The existing weight of commits stays | It reacts within 50 ms and protects the p99.9 on fast disks, but its floors of twice the WAL's rate never yield on a slow one |
| A snapshot has its own thread, which sleeps between writes (`WritePacer`) | `Snapshot.writeTo` is one blocking call. Passing each piece through the event loop would tie the rate to the loop's delay. Before, a key flush waited behind a whole snapshot |
| The floor is a rate, not a deadline | A quarter of the WAL's rate settles at four times the replay. A deadline would end in a burst |
| Segments do not yield, but reach the device every 512 KiB | A deferred segment makes the WAL's pool grow by zero-filled files, which cost the same bytes. Their fsyncs rose from 4 to 25 a second |
| Fetches and deletion do not yield further | A node that fetches is rarely needed by a majority, and a deletion moves no data |

The simulator runs a task as one event. It records the task's transfers and pauses, and replays them through one queue per disk while the real pacer decides (`SimulatedDiskTask`).
With the national workload at a 32nd of its size, and a disk at 2.4 MB/s where 2.7 are needed, p99 in five periods of 4 s fell from 105 to 147 ms to 39 to 49. At 4 MB/s it fell from 50 and 57 to 20 and 29.
Either half alone misses: `DiskBandwidthScenarioTest` fails with segments in bursts, and without the yield snapshots take 4.0 MB instead of 2.7.

On real processes, the node above had its disk limited to 42 MB/s by fault injection, which is about what it wrote without a limit. The figure is the median of the seconds' p99 in ms, and then the worst second's.

| Processors | Before | With the pacing, but the old budget |
| --- | --- | --- |
| four, shared with builds; one run each | 299; 1,478 | 87; 367 |
| the same, with a limit per 100 ms as in a Linux control group; one run and two | 1,200; 3,578 | 113; 328 and 158; 581 |
| six of their own, three alternating runs; the worst second only | 324, 2,263 and 1,423 | 2,032, 564 and 2,752 |

In the last row, the seconds outside those episodes fell from about 200 to about 70, but the episodes were no shorter. [The budget](#silence-not-slowness) explains them. The pacing of key flushes came in before that row, and was not measured alone.
With the new budget, three runs on the four shared processors gave 64; 89, then 86; 6,271, and 64; 91. The second had few slow fsyncs, and coincided with a build of higher priority on its processors, but was not traced.

## Silence, not slowness

| Rule | What it did | Now |
| --- | --- | --- |
| A replica sends nothing while a write is older than 1 s | **This caused the step-downs.** The leader lost its majority, and each election then waited for the same disk: one shard had no leader for 7 and for 17 s | It measures the time without a completed write. A replica that sees no majority without itself waits 2.5 s |
| A disk lag of 150 ms moves all leaders away | They returned 5 s later, and each transfer stopped its shard for five round trips | The limit grows by ten round trips, and no leader moves unless sound disks form a majority |
| With a bare majority, a later loop hands shards over | A loop 2 ms later than an idle one's moved shards whose calls took 700 ms | The loop's delay must be a twelfth of the calls' |

A needed replica cannot stay in contact forever. If it reaches only its leader, and that leader only one more voter, it would keep a healthy majority from electing another.

In the simulated bare majority, 4 s at a ninth of the needed bandwidth caused 9 changes of leader before, and none now.

**Wrong guess: keeping the leaders is enough.** The transfers had hidden that the [budget](budget-follows-throughput.md) covers round trips, but not the leader's own disk. With fsyncs of 20 ms, one node's budget stayed near 750 KB, which is 31 ms of its load,
so every merge started a backlog of up to 2.7 s. The disk's excess wait now counts as part of a round trip. In the simulator, beside another program's writes of 150 ms, p99 fell from 1,134 ms and growing to about 400.

## What remains

- [One run on separate machines](national-tail.md#with-paced-writes-and-earlier-refusal) has since had these changes and a limited disk.
- A disk below the rate of the WAL and the segments still builds a backlog, which the clients [serve instead of refusing](national-run.md#what-stood-in-the-way-after-three-runs).
- Deleting segments is suspected of delaying fsyncs on a file system that discards. Only snapshots are deleted in steps.
- A disk that is permanently slower counts as congested for five to ten minutes.
