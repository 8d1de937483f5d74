# Two filters per replica instead of one per run

## Problem

0.5.0 tested a random key against one Bloom filter per run. The filters took 2.5 bytes per key on the heap, so the default heap held those of 51 million keys. Each further run then
cost every new key a page read, on the one reader of its shard. The group tables grew on the heap without a limit, by 6.5 bytes per 1,000 keys.

## The limit

With *m* bits of memory per key, no filter passes fewer than 2^-*m* of the absent keys. The default budget is 2.2 bits at 500 million keys and 0.22 at 5 billion, so at least 22% and 86% of new keys
need a read: **one read per key** is the limit that matters. For one read to suffice, all evidence about a key must be on one page, so that structure is rewritten whenever memory fills.
Each new key then costs *bytes per key of the structure* × *stored keys* / *keys that fit in memory*, and the least structure is a filter. The entries themselves need not move.

## Layouts

| layout | page reads per new key | written for one read, calculated for 500 million keys and the default budget |
| --- | --- | --- |
| A. 0.5.0: a filter per run | one per run whose filter is not in memory | |
| B. [Leveled](../experiments/leveled-key-runs.patch): all runs of a shard are merged into one when memory fills | 1 | 58 B × 500 / 51 = 570 B per key |
| C. The runs stay as they are, with one filter in memory and one on disk | 1 | 2.3 B × 500 / 87 = 13 B per key |
| D. **Kept:** as C, with a [fingerprint and a run's tag](#d-the-disk-filter-names-the-run) per key in place of the Bloom filter on disk | 1, and 5 for a stored key | 1.4 times C, and 1.4 times its page cache |

A, B and C were measured on three processors of a busy machine, once each, with 50 million keys and a tenth of the default budget. The figures are of the second step, which is 120 s long:

```sh
benchmarks/keys/aged /data/aged create 1250000 random --nodes 1
benchmarks/keys/aged /data/aged measure 15 32 idle random,warm,50000,100 random,warm,50000,120 stored,warm,10000,3     # 7 readers for A and B
```

| per key, at 50,000/s | A | B | C |
| --- | --- | --- | --- |
| page reads | 3.60 | 1.02 | 1.07 |
| bytes written, flushes and merges included | 228 | 670 | 260 |
| bytes read in the background | 181 | 928 | 378 |
| page reads for a stored key, with 52 to 60 runs per shard | 5.2 | 3.0 | 27 |

B's writes grow with the whole index, and its one filter is spread over the run's groups. C changes no run, chunk or backup, and its files can be deleted at any time.

## How C works

- A key's block in both filters is its digest, scaled to their size. Runs are sorted by that digest, so a spill is one pass that copies the old disk filter and adds the recent runs.
  A filter that would exceed its capacity is built again from all runs, 1.3 to 1.7 times as large. That also drops the keys that have expired.
- A flush adds its keys to the memory filter on the snapshot writer, so the event loop pays nothing for them. Followers keep both filters, so a new leader is fast at once.
- **Coverage is a list of runs, not a range of ordinals.** A range was the first idea. But a recovery gives the same ordinals to other keys, a fetch fills a range below the filters,
  and a damaged run returns: each would have made a settled key absent. A run that the list does not name is searched, and then added.
- The heap has 256 rows of each group table, and up to 1,024 of a run above 8 GiB. The rest is read with the run.
- Lookups go to the readers in batches. One reader takes a batch, and wakes others only while reads take as long as a device's.

## Measurements of C

The index by itself, with `aged measure`: 200 million keys and 60 MiB, which is the ratio of 500 million keys and the default budget. Each figure is one closed-loop run on three processors of a
busy machine. *Cold* evicts every file above 4 MiB from the page cache each 100 ms.

| | 0.5.0 | C |
| --- | --- | --- |
| page reads per new key | 2.80 | 1.003 |
| device reads per new key, cold | 2.69 | 0.95 |
| absent keys per second, warm; the event loop's time for each | 232,000; 2.8 µs | 1,082,000; 0.12 µs |
| absent keys per second, cold | 13,000 | 96,000; with 7 readers 38,000, and with one 10,500 |
| new keys looked up and added per second, warm | 143,000 | 414,000 |
| page reads and device reads per stored key, cold | 4.0 and 3.8 | 11.3 and 5.6 |
| heap of the idle process | 64 MB | 11 MB |

The rows for 7 readers and for one separate the gain of the filter from that of the parallel reads. Memory tables that grow by chunks, not by copies, cut the loop's allocation from 395 to 215 bytes per new key,
the benchmark's own ID and callback included. Time-ordered keys read no page, and were looked up and added at 685,000/s.

With the default budget, the index took **170,000 new keys per second for ten minutes**, from 200 to 302 million. Per key and minute, it read 1.001 to 1.035 pages, wrote 201 to 389 bytes, and used 0.9 to 2.0 µs of
the snapshot writer and 4.3 to 5.5 µs of the readers. The p99 of a lookup was 4 to 9 ms, and 344 ms in the first minute, whose cause is unknown. The heap ended at 32 MB. No commit ran beside it.

An index of 0.5.0 opened in 0.15 s, and had its filters after 20 to 29 s. Until then it answered about 50,000 lookups per second, with 10 to 12 page reads each.

### One node with 500 million keys

An idle machine ran an aged node and a new one side by side, each with a 1,200 MiB heap and eight processors that it shared with its client. Its page cache could hold the whole index.
The two commits alternated; they differ in more than the index, so compare within a commit.

```sh
benchmarks/keys/aged /data/aged create 12500000 random --nodes 1 --heap 1200     # 105 s; 0 keys per shard for the new node
benchmarks/keys/aged /data/aged load 2000000 random
```

| thousand keys per second, in three runs | new node | aged node | aged / new |
| --- | --- | --- | --- |
| a filter per run, `0b61db79` | 157, 123, 148 | two runs timed out after warm-ups of 52 and 54; 68 | 46% |
| C, `8de672d2` | 150, 152, 163 | 96, 135, 139 | 64%, **89%, 85%** |

**The goal of 90% is missed by one to five points.** In C's first run, seven shards still had no disk filter at the end. Building all 40 from the runs took about three minutes under this load, at 42,000
to 96,000 keys per second. The remaining gap was not profiled. The aged node's merges, its readers and the extra iteration are candidates, and a measurement lasts only 15 s.
With 200 million keys on a busy machine, the medians were 87% and 90%. The commit latency of an aged cluster, and a node whose page cache is too small, are not measured.

## D: the disk filter names the run

With C, a stored key and each false positive read a filter page of every newer run, and [wider merges](key-index-cost.md) leave more runs. C's disk filter is that of commit `f6c8633e`.

- A page has 256 buckets, and a key has 16 bits in one: an 11-bit fingerprint and a 5-bit tag. A bucket that does not fit matches every tag, so an overflow costs reads and never an answer.
- **A run's coverage has the mask of its tags**, and a merge joins the masks. Tags for ranges of ordinals were the first idea, but the newest range would span many small runs.
- A spill rewrites every entry anyway, so it numbers the tags again, and drops those of runs that are gone. Beyond 32 runs, small neighbors share a tag.

With 200 million keys and 60 MiB, once each, after 25 s at 170,000 new keys/s on a busy machine:

| per key | C, with 19 runs per shard | D, with 22 |
| --- | --- | --- |
| page reads for a stored key | 9.6 | **4.8** |
| device reads for a stored key, cold; p50 | 7.2; 4.8 ms | 4.4; 3.9 ms |
| page reads for a new key | 1.009 | 1.011 |

### One node with 500 million keys, and keyed batches

The method is that of C, with 4 million keys per load, on commit `c03e3bab` for both nodes. Each run started its node again. The aged node's disk filters took 1.7 GB, and were built in 90 s without load beforehand.

| three runs, in turn | new node | aged node | aged / new |
| --- | --- | --- | --- |
| thousand keys per second | 333, 319, 346 | 290, 253, 356 | 87%, 79%, 103% |
| p50 at 50,000/s, ms | 0.74, 0.72, 0.69 | 0.87, 0.87, 0.92 | |
| p99 | 9.1, 7.9, 5.6 | 6.8, 7.7, 7.9 | |
| p99.9 | 46, 30, 24 | 23, 33, 29 | |

**The ratio of the medians is 87%, so the goal of 90% is not shown.** The runs differ by more than that gap. Both nodes are twice as fast as with C's commit, mostly through
[batches](keyed-batches.md). Age adds 0.15 ms to the p50, and nothing measurable to the tail. The capacity while filters are first built, and with too small a page cache, was not measured again.

## What an aged node still computes

async-profiler sampled an aged node with 240 million keys and a new one while each stored 4 million keys, on 14 processors of a busy machine. Each pair ran once, ten minutes apart.

| µs per key | aged | new | aged, after | new, after |
| --- | --- | --- | --- | --- |
| event loop | 1.86 | 1.56 | 1.27 | 1.37 |
| key readers | 2.63 | 0.03 | 1.53 | 0.06 |
| of which `pread` | 1.14 | | 0.89 | |

- **Half of the loop's extra time was the cache miss in the memory filter**, which is at its largest in an aged node. A key that needs the disk filter goes to a reader anyway, so the reader now tests both.
  A filter job therefore waits for the earlier searches before it clears reused memory. Without that, a delayed search would answer "absent" for a stored key, as `KeyFilterTest` shows.
- **All 32 readers ran although every page was cached.** A reader's first search after its wake-up was slow enough to count as a device read, which woke the next reader. Only the reader that began a batch now times searches, from its second on.

The index by itself, on three oversubscribed processors, confirms the first change: 200 ns per absent key on the loop instead of 330 to 370. **It shows no gain from the second**: the readers took 3.2 to 4.0 µs either way,
probably because preemption also counts as a device read. With evicted files, both versions looked up 59,000 to 69,000 keys per second, with 0.97 to 0.98 device reads each. The heap of the idle process was 12 MB.

**The goal of 90% is still not shown.** With 240 million keys on the busy machine:

| thousand keys per second | aged | new | aged / new |
| --- | --- | --- | --- |
| 14 processors, before; one pair | 251 | 305 | 82% |
| 14 processors, after; one pair | 362 | 342 | 106% |
| 3 processors, shared with the client, after; three pairs in turn | 109, 147, 179 | 175, 218, 263 | 62%, 67%, 68% |

With spare processors the reads run beside the loop; with none they compete with it. The last row was not profiled, and its first run began with the filters evicted from the page cache.

## The release's code with 500 million keys

Commit `0763c47f` ran an aged node and a new one side by side on a virtual machine with 32 cores and one disk. Each had a 1,200 MiB heap, and eight processors that it shared with its client and swapped with the other in each round.
The page cache could hold the index, and its disk filters were built beforehand, in 68 s.

```sh
benchmarks/keys/aged /data/aged load 4000000 random
benchmarks/keys/aged /data/aged measure 150 32 absent,warm,0,3 absent,cold,0,6 random,cold,50000,8 idle
```

| three rounds | new node | aged node | aged / new |
| --- | --- | --- | --- |
| thousand keys per second | 204, 419, 426 | 201, 355, 359 | 98%, 85%, 84% |
| the same in the warm-up | 212, 311, 364 | 147, 272, 316 | 69%, 87%, 87% |
| p50 at 50,000/s, ms | 5.2, 0.62, 0.70 | 3.6, 0.76, 0.86 | |
| p99 | 21, 5.4, 6.8 | 18, 7.3, 7.3 | |

**The ratio is 85%, so the goal of 90% is missed.** The host withheld 146 s of processor time, probably most of it in the first round, whose 98% means nothing. Both nodes are about a quarter faster than in the earlier table, which is of another machine, and the ratio is about the same.
A new key takes 0.43 µs more of the aged node's wall time. This run was not profiled; in the profile above, the only extra work was that of the readers.

The index by itself then held 525 million keys in 20.7 GB, with the default budget of 150 MiB. This is one run:

| step | page reads per new key | device reads per new key |
| --- | --- | --- |
| the first 3 s after opening, warm | 6.5 | 0.08 |
| the next 6 s, cold, at 53,000 lookups/s | 1.77 | 1.08 |
| the next 8 s, cold, adding 47,000 keys/s | 1.005 | **0.997** |

So the goal of 1.1 device reads is met. The first rows also searched runs, probably those that the filters did not cover yet, since the background read 370 to 690 bytes per key meanwhile and none afterwards.
The process ended with 45 MB of heap, and the index with 151 MB in all, against its budget of 157 MB.

## What stands in the way

- **The read of a cached page.** On a busy machine, with 200 million keys, a node's readers took 4 to 5 µs per new key, and its event loop 2.9 µs instead of 2.5. A `pread` with its checksum takes 1.75 µs by itself, and 1.5 µs for
  256 bytes, so smaller pages would gain little. Before readers took batches of 256 and ignored a single slow search, their wake-ups and contention made that 6 to 7 µs.
- A mapped page takes 0.85 µs, or 0.4 µs for 1 KiB. It was not built: a Java thread in a page fault cannot reach a safepoint, so a slow disk would stall the event loop at the next one.
- A shard with a disk filter passes every random key to a reader, which adds an iteration of the event loop to its latency. `preadv2` with `RWF_NOWAIT` on the loop would avoid that, but put the 1.5 µs on the busiest thread.
- **A spill rewrites the whole disk filter.** With at least one byte of `keyMemoryBytes` per 32 keys, that is at most 175 bytes per new key. With less, it grows in proportion; once spills fall behind,
  the memory filters overfill, and lookups search the recent runs. A second disk filter would trade that for a second read.
- The memory filter has no tags, so a recent stored key reads a page of each newer run. The memory budget bounds those runs, not the size of the index.
- One merge runs at a time, so small ones wait for a large one.
- A memory filter takes less memory per key than the page cache of a disk filter. A default budget that follows the machine's memory instead of the heap would avoid the read up to about 500 million keys, and is untried.

## Wrong guesses

- The first comparison of an aged node with an empty one showed no difference, for 0.5.0 too. The tool's snapshot preceded the entry that raises the replicated format, so it had no key count, and
  the node had deleted every run. `aged load` now prints the size of the runs.
- The first cold runs showed 0.13 device reads per key. The eviction had not finished its first pass over the files.
- With one growth factor, all shards outgrew their disk filters in the same spill. A run that was merged from both filters also counted twice, which made that happen early.
- A seeded bug that skips the copy of the old disk filter survives the simulator's scenario, probably because its small runs all merge, so that each spill reads every key. `KeyFilterTest` finds it.
  The same holds for one that keeps the old tags in a spill.
