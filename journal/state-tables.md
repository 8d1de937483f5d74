# Tables for balances and sessions

Figures are from `benchmarks/state/StateBenchmark.java` on OpenJDK 17, on a shared 32-core AMD EPYC virtual machine that
was running builds at the time.

## Problem

One event loop applies all shards of a node. It holds 12 to 120 million balances and millions of session tombstones, and
neither a snapshot nor a table's growth may stall it for more than about 100 µs.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
| --- | --- |
| Agrona's `Long2LongHashMap` | A resize or a snapshot copies a shard's whole table: 8 MB at 300,000 accounts. |
| A flat table plus an overlay during snapshots | Two lookups while a snapshot runs, a merge afterwards, and resizes still stall. |
| A persistent trie | Several dependent cache misses and allocations for each write. |
| **Extendible hashing over 16 KiB copy-on-write pages** | Chosen. One directory serves both growth and snapshots. |

The cost is occupancy: pages fill at the same pace, so the whole table swings between 44% and 87% full.

| Measure | Result |
| --- | --- |
| Heap per account, 12 and 120 million | 29 and 24 bytes |
| `snapshot()` of a shard with 300,000 and 3 million accounts | 23 to 34 µs, and 33 to 40 µs |
| That snapshot's size; restoring it from memory in a warm JVM | 4.8 and 48 MB; 15 and 83 ms |
| Apply at 120 million accounts: in batches of 1,000; one record an entry | 268 to 302 ns a record; 1.2 to 1.6 µs |
| `snapshot()` of a shard with 4 million sessions | 49 to 170 µs |
| Opening each of those sessions, page splits included | p50 0.7 to 0.9 µs, p99.99 52 to 83 µs, maximum 7 to 10 ms |

The cause of that maximum was not isolated; the collector and other processes were both active.

The first `snapshot()` in a process took 2 to 6 ms, because it links lambdas. Taking one of an empty state during class
initialization cut it to 0.1 to 0.8 ms.

Users choose account numbers, and the hash is invertible: 897 numbers with a long common hash prefix would double the
directory until every replica ran out of memory, and again on replay. So the hash that selects pages has a random seed in
each process. Snapshots store entries, not pages, and the state hash does not depend on the seed.

## Sessions

A verdict must not depend on a hash, so rows store the client ID, at 7 bits a character. Earlier epochs refer to the
client's row instead of repeating the ID, and one that settled nothing has no row. With 4 million distinct IDs, a closed
session takes 76 bytes for 16 characters, 91 for 36 and 126 for 64. That missed the goal of 100 bytes for the longest IDs;
[state-limit.md](state-limit.md) has the smaller representation.

## Apply speed

The goal was 100 ns a record in large batches. The guess that one cache miss per transfer would fit was wrong: consecutive
lookups do not overlap, since each is followed by branches on the balance and by the rest of the apply path.

`StateMachine.prefetch` announces 64 records ahead. The ledger collects their accounts and loads their slots in one loop
with no dependent branch. Nanoseconds per record, 12 million accounts, ZGC, three rounds of one run each:

| Batch | Accounts | Before | With prefetch |
| --- | --- | --- | --- |
| 1,000 | Zipf | 303, 281, 296 | 145, 139, 134 |
| 1,000 | uniform | 385, 372, 367 | 170, 164, 185 |
| 20 | Zipf | 417, 412, 413 | 173, 220, 233 |
| 1 | Zipf | 888, 1,359, 1,223 | 716, 963, 1,196 (not prefetched) |

With G1 the first row went from 309-352 to 207-227, and with G1 on transparent huge pages from 216-280 to 117-147. Six
more ZGC runs of the prefetching code ranged from 134 to 254 ns, so the gain exceeds the noise but the differences between
collectors do not.

The goal is missed. With 24,000 accounts, which fit in the cache, the path takes 88 ns. With 12 million, the three largest
items in the profile are the prefetch loop, the probe and the load of the page header. Not tried: prefetching the page
header and the next cache line, and applying shards on several threads.

## Details of recent requests

Resolve needs a committed record's offset and result. A queue per session would be 400,000 objects for 10,000 clients on
40 shards, each needing eviction. Instead, runs of up to 16 sequences go into blocks of 2,048 with a chained hash index
each, and whole blocks are dropped. A lookup among a million cached one-record entries takes 2.3 to 3.9 µs with ZGC.

A record that is absent from the store is either trimmed or in a gap of the history. It counts as trimmed only if the
store had no gap both before and after the read.

## Ledger overflow

With a 64-bit external account, one large deposit would block all deposits on its shard, and money circulating among
three shards would eventually overflow a clearing account. Internal accounts therefore have 128 bits. A credit that would
overflow a user's balance keeps its pair number: using up the number would destroy the amount.

## Bugs found

| Bug | Found by |
| --- | --- |
| Results were hashed at the end of an entry, so a hash check did not cover earlier results in its own entry and reported divergence one check late. | `ShardStateTest.hashCheckHaltsOnlyTheDivergedReplica` |

## Release 0.4.0: a logical hash, and still two arenas

The state hash covered the addresses of rows, so no layout could change without a new replicated format. From format 2 it is a sum over
each client's epoch, each session's verdicts and each grant. Format 1 keeps the old hash, and snapshots keep their bytes.

Commit 2a957aad also made the sparse arena the only one. The guess was that it would cost the ledger's internal accounts a few
nanoseconds. `StateBenchmark accounts 1000000` ran alternately on that commit and its parent, on a machine that also ran builds. The
table has the median ns per record of each of three runs.

| Batch | Two arenas | One sparse arena, with the logical hash |
| --- | --- | --- |
| 1,000, Zipf | 227, 217, 225 | 303, 270, 239 |
| 1,000, uniform | 197, 237, 272 | 246, 305, 306 |
| 20, Zipf | 192, 299, 328 | 308, 546, 431 |
| 1, Zipf | 1,474, 1,404, 1,415 | 1,457, 1,774, 1,810 |

The runs are noisy, but large batches were slower in each, and the hash changes only once per batch. So the dense arena is back for
state machines. Using it for sessions too would nearly double their heap, by calculation. The logical hash was not timed by itself.
