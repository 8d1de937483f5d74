# One chunk transfer

**Problem.** Snapshots, history and keys each had their own messages, donor and receiver, and backups had a fourth donor with its own leases. Only history was pipelined.
A snapshot took three waits for an event loop per chunk. A fetch that was 200 ms late was repeated, and the donor sent the chunk again.
The snapshot writer slept for its share of the disk, also when a majority waited for that snapshot.

| question | rejected | chosen |
| --- | --- | --- |
| Where the next chunk starts | The receiver computes it, per kind | Each chunk names the next request, so the receiver knows no kind |
| Repeated and reordered replies | Sequence numbers: a repeated first fetch may lease a newer snapshot, and the streams would mix | A reply repeats its request, and only the expected one counts |
| A late chunk | Repeat the fetch | A probe without data. Its answer follows the chunk on one connection, so it proves a loss |
| Leases | One per receiver | One per snapshot file, for peers and backups |
| Snapshot writes | Suspend the sleeps while a fetch is urgent | No sleeps. One direct write at a time bounds the delay of an fsync, and the scheduler now belongs to one thread |

**Failed attempt.** The receiver first stored one chunk at a time. A follower with 90 ms per disk task then missed the timeout of `LaggingFollowerScenarioTest`, because each chunk waited behind
the segment writer's whole queue. The first guess, that the donor's reads were too small, was wrong: reads of four chunks did not help. Writes are now submitted on arrival.

The copiers of backups stay, because they mostly write the backup's file formats. They fetch one chunk per call and shard.

## A node 2 GB behind, at peak

The `catch-up` row used to wipe a node under 2 KiB records, which alone take 97% of 8 cores. It now writes 2 GB first, and wipes the node under the peak workload.
The goal on 8 cores is a voter in 15 s while p99 at most doubles. It is missed, and the difference between the two transfers is within the noise.

| build | seconds until voter | p99 before and during, ms |
| --- | --- | --- |
| three transfers, one run that fetched 2.4 GB | 19.0 | about 32 and 55 |
| one transfer, three runs | 19.3, 17.6, 16.1 | 26 and 82; 13 and 65; 25 and 53 |
| a window of 150 ms instead of 25, one run that fetched 2.2 GB | 17.5 | about 24 and 65 |

So the window is not the limit. The first 6.5 s move only 0.4 GB, and the next 6 s run near `catchUpBytesPerSecond`. All 41 snapshots were installed after 4.5 s, against 2.3 s in the one earlier run.

In its first 20 s, the returning node used about 37 processor seconds: 14.1 in the event loop, 9.4 in the compilers, 6.5 in the segment writer and 2.7 in the collector.
The machine was then about 10% idle. The model has no catch-up. The import takes 5.5 s, of which 1.8 are writes; the rest decodes, validates and encodes each entry again.
Storing the donor's blocks as they are could save part of that, and was not tried.
