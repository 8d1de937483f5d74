# One scheduler for background disk work

**Problem.** Catch-up, backups, snapshot writes, scans, the scrub, rewrites, deletions, key merges and the WAL pool each had a pacer with its own rates and
floors, and a tenth measured the WAL. None knew how many of the others were running.

The rejected options were reasoned about, not built.

| question | rejected | chosen |
| --- | --- | --- |
| Idle capacity | Only background work has weights. A backup alone would then take the whole disk beside commits | Commits are one more weight, which follows their rate and their slow fsyncs. The old floors follow from the weights |
| Cost of a step | Its measured time, which under load is mostly the wait for the event loop | Its bytes. Only the snapshot writer, which blocks, charges time |
| Work that must keep up with the log | A rule each for deletions and backups | Every kind gets twice the WAL's rate |
| Pipelined history fetches | Several fetches in flight: only an answer tells where the next one starts | The donor answers a fetch of 32 chunks in steps of four, and ends it early on a congested link |

Snapshots are still fetched one chunk per round trip and shard. The weights reproduce the earlier rates roughly; they were not tuned.

In one run on 32 cores at 25,000 records/s of 2 KiB, a node wiped after 22 s, about 1.1 GB behind, was a voter after 6.7 s. The p99 rose from 6.3 to 8.7 ms.
The disk had no room for 2 GB, and the earlier code was not run beside it.

## A follower that never caught up

In the simulator, with 30 ms per disk task and 2,000 payments/s, the distance of a returning follower from the log cache grew for as long as the load lasted.

| change, cumulative | entries before the cache after 20 s, without and with the throttle |
| --- | --- |
| none | 717 |
| four chunks per read, and the next read starts at once | 758; 277 |
| a whole window per read | 485; 198 |
| reads run ahead, and take twice what the log grew during the last read, up to two windows | 65; caught up after 18 s |
| the same up to four windows | caught up after 8 s with the throttle |

**Wrong guess:** that the follower's disk was the limit. It was the leader's reads, each of which waited behind other tasks of the reader.

Four windows per shard bounded nothing per node: two reads of every shard could reach four log caches per follower, half of a heap of 2 GiB. A limit of half
of the shard's cache failed all four simulated catch-ups. The shards now divide the four windows by their shares of the cache.

With the final reads, the throttle shortens the whole catch-up, history included, by up to 15%, and decided no tested case. It stays for a follower
whose bandwidth equals a saturating load, which the simulator does not model. It alternates free and limited phases, so it needs no estimate of the offered rate.

A counter of seconds without gain took 18 s to report a hopeless follower, which gains in bursts. Comparing the lag over 5 s took 13 s from the node's start.

## A backup that timed out

Seeds 9142, 50138, 59538 and 84392 failed with a timeout of a backup's fetch. No data was missing. In each, one chunk of 5 to 8 KB was charged while the leader's node
fetched a snapshot or keys, at 2/1026 or 2/1282 of `catchUpBytesPerSecond`: 220 to 560 bytes/s. That postponed all backups by 14 to 23 s, although the competing fetch soon ended.

The guess had been that the weight starves backups. That was half of it: the share of one instant was frozen into a due time, for every kind of work. Each tick now converts the remaining wait to the
current rate. Backups also have the limit to themselves, because they send while fetches receive; otherwise a long catch-up would still starve them.

## Implementation in 0.5.0

`DiskScheduler` divides a nominal 1 GiB/s among commits and the kinds of background work that are active, in proportion to their weights.

| work | weight |
| --- | --- |
| commits | 64 from 1 MiB/s on, and less below; up to 640 while fsyncs take over three times the usual time plus 3 ms |
| fetching a snapshot or keys | 1024 |
| fetching history; scans of history | 256 each |
| merging key runs; deleting files | 16 each |
| rewriting segments; filling the pool | 4 each |
| reading for a backup | 2 |
| the scrub | 1 |

Each kind gets at least twice the rate at which the WAL grows. What a node fetches stays within `catchUpBytesPerSecond`, and so does what it sends to backups.
Work that commits wait for bypasses the scheduler: segment writes, key flushes, verdict lookups, evicted entries for a follower, the snapshot for a replica
that a majority needs, a WAL file when none is free, a rewrite on a full disk, and a merge of a shard with over 24 runs. A snapshot is written without pauses, one direct write at a time.
