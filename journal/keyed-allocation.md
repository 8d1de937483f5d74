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

Other changes have since removed the copies in apply, the pairs' arrays and the objects per key. **The five nodes now allocate 5,400 bytes per keyed transfer**, at 400,000/s on 10 shards of 16e639e3, and 6,500 at 120,000/s on 40 shards of cd3b9e24.
Each figure is one allocation profile of 3 s, by `benchmarks/saturation.py --profile alloc`. The first has these sites:

| bytes | site |
| --- | --- |
| 1,360 | `EntryChunk`, each replica's log cache |
| 1,270 | `MessageInput.readBytes`, which copies calls and bundles out of the socket's buffer |
| 650 | `BlockBuilder` and `BlockArrays`, for the segments |
| 410 | `EntryCompression`, in both directions |
| 190 | the results of an entry |
| 180 | the credits on their way into an entry |

The goal of 3,000 is missed. The first two sites alone take 2,600, and removing either needs buffers whose lifetime the I/O threads, the loop, the WAL and the apply threads agree on. A chunk cannot adopt a bundle's array, which holds other shards' entries too.
That was not built, because [the collector limits nothing](keyed-capacity.md#wrong-guesses): it takes 0.4 of 45 µs.
