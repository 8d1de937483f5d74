# Bundles and the log cache

## Problem

At peak, most entries hold one record. Each was encoded once per follower, and stayed on the heap as five objects: in the log cache, in the
cache of results and in the WAL's tail. The collectors of five nodes took 1.15 cores to mark them, and each event loop ran 88% of the time.
[The model](../benchmarks/model) sends one bundle per iteration and keeps no object per entry. Five shards have one entry per node and iteration,
so they bound what bundles can gain.

Figures are from five nodes and `bench` on an idle 32-core virtual machine, at 25,000 transfers/s from 64 clients. Every answer was checked.

## Design

| part | choice | alternative, and why not |
| --- | --- | --- |
| wire | A `Bundle` has a row per shard. Peers whose rows are equal get the same object, which the codec encodes once. Raft handles each row as it handled a message, so lagging and probing followers and other replica sets need no code of their own | Raft working on the bundle's bytes. The row objects are short-lived, and decoding bundles takes 1.4% of a loop |
| log cache | Append-only chunks of up to 64 KiB per shard, with 4 bytes of position per entry. A truncation starts a new chunk, so other threads read slices without locks or reference counts | One ring of bundles per node saves a copy, but must copy out the rows of a stalled shard, and cannot reuse memory while an apply worker reads it. All array copies together take 1.6% of a loop. Not built |
| results | The same chunks. An entry and its results are copied out for a read or a lookup | |
| WAL tail | Ranges of the cache's chunks | |
| WAL | Unchanged records, which refer to the chunks. Only accepted rows get one | Bundles written as they are need a new record type and a mask of accepted rows. Copying records takes 11% of the WAL thread's processor time, or about 13 µs beside a 300 µs fsync, and none of the loop's. Not built |
| compression | Per entry, as before, so a digest does not depend on a bundle | |

## Results

Single runs with 1,000,000 accounts, for 8 s after 13 s, with a profiler on one node. Chunks and bundles were measured together, so only the profile separates them.

| build | p50 / p99 / p99.9 ms | collectors, cores | loops, user + kernel cores |
| --- | --- | --- | --- |
| before | 1.42 / 4.2 / 12.2 | 1.15 | 2.87 + 1.53 |
| chunks and bundles | 1.36 / 3.1 / 5.2 | 0.15 | 2.64 + 1.63 |
| the same with five shards | 1.18 / 3.2 / 5.1 | 0.10 | 1.73 + 2.02 |

In the first run the generator itself was 7.6 ms late at p99.9, against 0.8 ms in the others, so that column overstates the gain.
The collectors' gain is the chunks'. Bundles took `Raft.flush` from 5.4% to 4.1% of a loop and decoding from 4.1% to 2.7%, but sending them takes 1.5%.
**So bundles on the wire gain only about 1%:** a frame already held all messages of an iteration, and 38% of a loop is system calls.

Eviction visited every log in every tick, for 2.1% of a loop. It now frees 1/64 of the cache at once, by bisection. That was not timed by itself.
Counting each cached result's 20-byte header had also made the cache hold fewer entries, which ended a pin in `CatchUpScenarioTest`.

## Variants of the commit path

[span-trace.patch](../experiments/span-trace.patch) switches all nodes to the next of 16 combinations every 250 ms, so the host's noise hits each alike.
One run on `8ba47837`, where followers apply on other threads, with 12 million accounts, for 48 s after 17 s. Cells are p50 / p99 / p99.9 in ms.

| variant | off | on | verdict |
| --- | --- | --- | --- |
| the nodes' loops poll for 0.5 ms before they sleep | 1.06 / 2.59 / 4.27 | 0.93 / 2.40 / 3.85 | kept, while thread affinity gives a busy loop its own processor |
| received entries go to the WAL before the calls start | 0.99 / 2.48 / 3.90 | 1.00 / 2.52 / 4.23 | no gain: the WAL thread is nearly always inside an fsync |
| no compression | 0.98 / 2.44 / 4.16 | 1.00 / 2.55 / 3.98 | no gain, and more bytes |
| bundles leave before the leaders apply | 0.99 / 2.51 / 4.20 | 1.00 / 2.49 / 3.92 | no gain |

The last three rows show that 0.3 ms of p99.9 is noise. On a busy host, the kept rule alternated with sleeping loops on `d9e4c756`: 1.00 / 4.5 / 9.0 against 1.18 / 6.0 / 10.6 ms.

## The slowest commits

That whole run had 0.99 / 2.50 / 4.06 ms. Each slow commit was attributed to the longest delay that overlapped it.

| delay | slowest 1% | slowest 0.1% |
| --- | --- | --- |
| three WAL writes at once, during a background fsync or write | 47% | 28% |
| three WAL writes at once, with no other traced write | 19% | 30% |
| a long loop iteration, mostly its tick | 15% | 12% |
| another long loop iteration | 14% | 29% |
| the generator, safepoints and the rest | 5% | 1% |

- **Collections.** A node allocates 130 MB/s, so a cycle starts every 3 s. It lasts 45 ms and its pauses are under 0.8 ms, but most loop iterations over 2 ms
  fall just after its final mark, and are on the processor. The profile shows the entry barriers of compiled methods on the loop, which is the presumed cause. Without
  the commits that overlap a cycle, p99.9 is 3.6 ms. No allocation site has over 8%, so a larger heap is the simplest remedy.
- **Background fsyncs.** Each node makes 19 per second, for checkpoints and snapshots, and all five share one disk. Half take over 1 ms. Without their commits too, p99.9 is 3.2 ms.
- **The disk.** The rest are stalls of all five WAL writers for 2 to 5 ms. A WAL write and fsync takes 0.31 ms at the median and 1.0 ms at p99.

## Against the model

Consecutive single runs of 10 to 16 s on `d9e4c756`, with 1,000,000 accounts. The model was not traced, nor its steal time recorded.

| system | p50 / p99 / p99.9 ms | steal time, cores |
| --- | --- | --- |
| the model | 0.69 / 1.03 / 1.51 | |
| 40 shards, polling half of the time | 1.09 / 5.2 / 10.4 | 0.28 |
| five shards, polling | 1.32 / 5.6 / 8.6 | 1.57 |

Steal time rose during these runs, so they do not compare 40 shards with five. Whether polling itself adds steal time was not tested.
**The goal of 1.25 times the model's p99.9 is missed** even by the quiet run above, and would be without collections and background fsyncs, which the model does not have.

## Wrong guesses

- Encoding and the objects on the way to the WAL were expected to be the cost of an entry. The cost was keeping it alive, and the cache misses of applying it.
- Each change of order within an iteration looked like a saved hop. None moved the median.

## Implementation in 0.5.0

A bundle has a row per shard, which the follower accepts or rejects by that shard's Raft rules; only accepted rows reach its WAL.
An entry of up to 64 KiB is compressed if that saves an eighth (`EntryCompression`), and is replicated, stored and read in that form.
Recent entries stay in chunks of bytes, so that the collector marks no object per entry (`EntryList`). Apply is bound by cache misses, so it
prefetches (`RecordPrefetcher`). Afterwards, the entry and its results are copied into the shard's [segments](../docs/storage.md).
