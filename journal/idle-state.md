# The state of an idle shard

## Problem

A node with 2,000 empty shards took 680 MiB of heap, and the goal is 100. A program created 2,000 `ShardState`s of the ledger, applied `RaiseVersion` to each, and compared the used heap after full collections.

| Part | Before, bytes per shard | Change |
| --- | --- | --- |
| The ledger's two arenas, with 16 values for each other shard | 264,000 | A `LongArena` shares one page of zeros until the first write, and its pages have 128 values instead of 1,024 |
| Four indexes of sessions and grants, each with 1,024 partitions | 33,000 | One partition, up to 256 rows |
| The table of 31 apply rules | about 3,000 | A shard keeps only the rules that it has used |
| **All** | **304,952** | **7,617** |

The parts are read from a class histogram. So 2,000 empty states take 15 MiB instead of 580. A leader also had three arrays over all shards, 32 KB by calculation, which are now maps of the active pairs.

The arenas' zeros were in every snapshot too. An arena of at least 4,096 values now omits its unwritten pages if they are the majority, so smaller clusters write the same bytes as before.
With ten accounts, ten pairs and one session, a shard's snapshot fell from 258,708 to 25,420 bytes, and its heap from 326,338 to 49,903.

## Options

| Option | Why not |
| --- | --- |
| The sessions' `SparseArena` for the ledger's pairs | It [slowed apply](state-tables.md#release-040-a-logical-hash-and-still-two-arenas) when it was the only arena |
| A map from the other shard to its values | The state hash and the snapshot of the ledger are defined by addresses, so it would need a second path for stored data |

## What remains

Three nodes with 2,000 shards each had 72 MiB of live objects when empty. After 36 s of uniform transfers at up to 10,000/s, one had 717 MiB for 209,000 pairs, of which 452 were arrays of `long`:
100 pairs per shard touch a large part of its arenas' pages. Packing a page's used values would only postpone that by a few minutes, and was not built.
That run had a p50 of about 300 ms on 14 processors of a busy machine. Credits were 11% of its loops, and half of that was receipts and acknowledgements, which such sparse pairs cannot share.

Uniform traffic uses every pair in the end. A pair then takes about 350 bytes with the ledger's values, or 1.4 GB on a node with all 2,000 shards. Only a rule that forgets an acknowledged pair would bound that, and its number and hash must not be forgotten.
