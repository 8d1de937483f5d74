# What the key index costs per key

## Problem

In a profile of one machine of the [national run](national-run.md), at 300,000 random keys/s, the index took 10% of the event loops and 6% of the process on the snapshot writer.
The samples, of 11,980 in all:

| where | samples | cause |
| --- | --- | --- |
| the payload's SHA-256, on every replica | 294 | the native provider of TLS had precedence, and its JNI calls cost more than the digest |
| the memory filter and the hash table, on the leader | 506 | cache misses: a slot had no hash, so each collision read an entry, and growth read all |
| adding to the filter | 184 | one cache miss after another |
| sorting and writing a flush | 130 | three comparison sorts, of which two were of the absent time |
| merges | about 350 | a key was rewritten whenever its run could quadruple, through a binary heap |

Apply also allocated an ID, a verdict, a digest, a result and a list element for each key on each replica.

## Changes

- Apply writes each entry in its stored layout (`KeyBuffer`), and the memory table copies it into a chunk that an earlier table has used.
- Digests use the JDK's provider.
- A slot holds 32 bits of the hash. A batch first loads all its filter blocks and slots.
- A flush distributes its entries by digest in two passes, and loads 32 entries and filter blocks ahead.
- A table holds up to 8 MiB instead of 2, and a merge waits until it multiplies its largest source by seven instead of four. It selects the next entry from cached prefixes, without branches.

## Measurements

The index by itself, as the leader of 8 shards with 340 MiB, took 400,000 new keys/s in batches of 16. Each variant ran three times, in turn, on three processors of a busy machine.
The loop's time includes the benchmark's own IDs and callbacks, and its polling.

```sh
benchmarks/keys/aged /data/small create 20000 random --nodes 1 --shards 8
benchmarks/keys/aged /data/small measure 340 8 random,warm,400000,4 random,warm,400000,20
```

| per key | event loop, ns | snapshot writer, ns | bytes written |
| --- | --- | --- | --- |
| before, but already with `KeyBuffer` | 766, 801, 723 | 857, 949, 886 | 170, 148, 160 |
| **all changes** | 604, 578, 603 | 556, 475, 503 | 128, 126, 126 |
| without the loads ahead of a batch | 769, 701, 783 | 470, 476, 511 | 125, 124, 127 |
| with the earlier table size and merge width | 565, 588, 571 | 644, 627, 596 | 185, 174, 170 |

The first row's merges had fallen behind, so it understates their bytes. Nearly all of the loop's gain comes from overlapping the cache misses, and the slots alone gained nothing measurable.
The flush and the merge cursor save 30% of the writer's time, and the wider merges another 20%. The wider merges cost 0.004 more page reads per new key, and a recent stored key read 9.4 pages instead of 6.7.
A digest of 110 bytes takes 107 ns with the JDK's provider, and 191 ns with the native one, in a loop of its own. `KeyBuffer` was not measured by itself.

## What did not help

- Huge pages for the filters, through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`: 10% of the loop's time in one run, which is within the noise.
- The first rule against runs of mixed sizes merged any 16 runs that tripled their largest. That also holds for sizes in descending order, so an aged index rewrote its large runs at once: 329 bytes per key instead of 166.

## What remains

- A flush and the first merge still write each key twice before it is in a run of useful size. [Packed pages](key-writes.md) make both writes smaller.
- Flushes and merges share the snapshot writer with snapshots. A flush of 8 MiB is one task.
- A batch is proposed only once all its lookups have ended, so one repetition or false positive delays it by an iteration of the event loop.
