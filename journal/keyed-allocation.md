# What a keyed transfer allocates

**Problem.** The five nodes allocate about 19,000 bytes per keyed transfer, and the goal is 3,000. An allocation profile of all five, for 10 s at 60,000 transfers per second with the optimizing compiler, had 18,740.

| site | bytes before | after | change |
| --- | --- | --- | --- |
| `EntryCompression.compress` | 883 | 241 | Its two temporary arrays are buffers of the thread |
| the idempotency key as a string | 625 | 78 | Only a key of a ULID's length, or with an upper-case letter, is decoded after validation |
| the payload's SHA-256 digest | 233 | 0 | A buffer of the thread |
| the map of key losses | 175 | 0 | No view of an empty map |

That is 1,600 bytes, or 9%, in one run each. The second run's total was 15,765, but its entries were probably larger on a busier machine, so the further difference is no gain of these changes. No effect on speed was measured.

## What remains

Most of the rest is copies of the entry and of the credit on each replica, which need buffers with an owner and a lifetime.

| bytes | site |
| --- | --- |
| 1,600 | `EntrySlice.toEntry`: apply and `RaftLog.getEntry` copy an entry out of the log's chunk, although a cursor could read it there |
| 1,550 | `MessageQueue.addRow`: a pair's arrays shrink at each acknowledgement, and double again. Keeping them would exceed what the limits count, and gained no speed in an earlier trial |
| 1,250 | `BlockBuilder`, for the segments |
| 1,100 | `BundleCodec.decode`, which copies the frame |
| 950 | `EntryChunk`, the log's own copy |
| 700 | per key on each replica: `KeyId`, `Settled`, `SettledKey`, the digest and the result, on their way to the index |
