# The cost of a transfer with many clients

## Problem

With 64 clients and 40 shards, nearly every batch has one record. At 300,000 transfers/s with credits, every event loop was
saturated, and the median commit took 82 ms. The goal is 1,200,000/s. All figures are from virtual machines with 32 cores.

## Roofline

| Limit | Measured | Consequence |
| --- | --- | --- |
| Memory | 205 ns per dependent cache miss, 13 ns per overlapped one | Two balances cost about 0.1 µs if their misses overlap |
| Processors | 32 | 1,200,000/s leaves 27 µs per transfer for five nodes and the generator |
| Disk | 1.5 GB/s over existing blocks | Five copies of 268 bytes allow 1,100,000/s, and of 187 bytes 1,600,000/s |

A loop took 3.3 µs per transfer: 58% to apply it and its credit, 5% to index recent records, and about 9% to receive and answer
calls. Finding sessions was 7%, spread over those three. Every replica applies a transfer, but only one serves its call.

## Log bytes

The first plan was a permanent client number in the log. It saves about 6 of 268 bytes with the benchmark's names, and none of a
credit's. Every reader of an entry would also need the table of names. It was not built.

`EntryCompression` XORs the start of each command with its predecessor and omits runs of zeros. A 128-byte transfer with its
credit takes **187 bytes in place of 268**. An entry stays self-contained, and there is no handle that could be rebound. A client
of 0.3.0 gets decompressed pages.

## Apply

`ApplyCost` with 1,500 transfers per loop iteration. All variants ran in one process on a busy machine, in 21 alternating rounds.

| Variant | 64 clients: median ns (quartiles) | 1,000 clients |
| --- | --- | --- |
| Before | 4,505 (4,277 to 4,768) | 5,260 (4,913 to 5,407) |
| **All changes** | 2,536 (2,398 to 2,661) | 2,809 (2,735 to 2,976) |
| Without any prefetch of records | 3,665 (3,524 to 3,831) | |
| Without the sequential prefetch of sessions and pairs | 2,983 (2,782 to 3,148) | 3,306 (3,132 to 3,520) |
| With recent records indexed on followers too | 2,941 (2,754 to 3,056) | |
| Without the cache of session rows | | 3,213 (2,999 to 3,403) |
| Without compression, which also omits part of the sequential prefetch | 2,579 (2,492 to 2,812) | |
| Without `SendBuffer` | 2,565 (2,497 to 2,878) | |

`SendBuffer` was expected to halve the cost of sending a credit, but its gain is within the noise, so it was removed.
`experiments/send-buffer.patch` restores it.

Single runs in separate processes on an idle machine disagreed about the sequential prefetch: 935 ns before it and 1,284 ns
after with 64 clients, and 1,504 and 1,428 ns with 1,000. It stays because of the alternating rounds.

## Five nodes

Single runs of about 6 s after the warm-up, mostly under a profiler. Only the first was checked; the others give ranges of single seconds.

| Build | Load | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 300,000/s, 64 clients | 82 | 184 |
| All but the sequential prefetch | the same | 49 to 63 | 100 to 128 |
| The same, second run | the same | 53 to 491 | 103 to 1,195 |
| All changes, parallel apply and the file pool | the same | 6 to 8 | 22 to 105 |
| The same | 200,000/s, 1,000 clients, a read per write, 2 subscribers | 8 to 11 | 51 to 149 |
| The same | 800,000/s, one shard | 23 to 145 | 66 to 212 |

Before parallel apply, an offered 600,000/s collapsed to 30,000 to 220,000/s. No capacity goal was reached in these runs.

## What is left

- A frame already carries the calls of many sessions. Decoding calls took 1% of the loop and answering them 3%, so neither a
  message for many calls nor table slots in place of callbacks were built.
- The generator's I/O thread takes about 4 µs per transfer besides system calls, a third of it to record the history.
- On one shard, a tenth of the leader's loop goes to attempts to compress entries of large batches, which gain too little to be kept.
- At peak, a credit often gets an entry of its own, because its wait ends whenever no WAL write is in progress. A deadline per shard is untried.
- A profiler that attaches late needs `-XX:+DebugNonSafepoints`. Without it, it blamed `Enum.valueOf` for a tenth of the client.
