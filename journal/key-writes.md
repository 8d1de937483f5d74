# Fewer bytes per key

## Problem

Slow disks collapsed the third [national run](national-run.md), whose machines each wrote 170 MB/s and stored 170,000 keys/s. A key is written by its flush, and again by each merge.
Its entry has 53 bytes, of which 30 are random: the ID and the payload's digest.

## Changes

**Packed pages.** A page stores the bytes that are equal in all its entries once, with a mask of their positions (`PageLayout`). That needs no knowledge of the fields, so it removes the absent time,
the high bytes of the ID, ordinal, offset and expiry, the length and the ledger's usual result alike. Memory tables, chunks for peers and backups keep whole entries, and a flag in the footer tells the two kinds of run apart.

**Keys that expire are seldom copied.** A run was rewritten when half of it had expired, then half of the rest, and so on, which is one more write per key. It now waits for 95% if the rest soon follows.
Runs of expiring keys above 2 MiB and a 16th of the index are no longer merged, so a run is at most about 7/16 of the index, and so are the expired keys that wait in it.

## Measurements

The index by itself, as the leader of 8 shards with 200 MiB, at 250,000 new keys/s for 100 s. Each variant ran once, all at the same time on a busy machine, so only the bytes are exact.
`expiring` retains 500,000 keys per shard, and its figures are of the last 75 s.

```sh
benchmarks/keys/aged /data/small create 0 random --nodes 1 --shards 8
benchmarks/keys/aged /data/small measure 200 8 random,warm,250000,100
benchmarks/keys/aged /data/small measure 200 8 expiring,warm,250000,25 expiring,warm,250000,75
```

| | bytes written per key | read in the background | MB stored at the end | writer, ns per key |
| --- | --- | --- | --- | --- |
| random, before | 121 | 84 | 1,500 | 437 |
| **random, packed** | **84** | 56 | 1,055 | 476 |
| the same, with merges of 12 runs instead of 7 | 78 | 52 | 1,063 | 454 |
| that, and filters saved half as often | 76 | 50 | 1,045 | 461 |
| expiring, before | 155 | 151 | 311 | 611 |
| **expiring, both changes** | **60** | 60 | 217 | 466 |

Packing alone accounts for the 31% of the random keys, and so for about 48 of the expiring keys' 95 bytes. These runs end after one level of merges. Each further level, at seven times the keys, adds 40 bytes instead of 57.
The wider merges and rarer saves were not kept: they save a tenth, and cost page reads for a repeated key and time after a restart.

## What the tests found

With smaller runs, merges took other sources, and a stored key of `KeyFilterTest` read 6.8 pages instead of 4. Beyond 32 runs, neighbors share a tag of the [disk filter](key-filters.md), and merges across two such groups had
joined four large runs under one tag for good. A spill now builds the filter again when its tags name 1.5 times as many runs as new ones would.

## Not built

| option | why not |
| --- | --- |
| Keep the digest and result in the segments, and only an ID and an offset in the run | Records are trimmed long before their keys |
| LZ4 or zstd per page | Four fifths of a packed entry are random, so at most a few more bytes could go |
