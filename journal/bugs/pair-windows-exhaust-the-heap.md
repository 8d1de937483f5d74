# A burst of large messages exhausted a small heap

**Symptom.** A node of `FanOutHeapIT` ended with an `OutOfMemoryError` in about half of the full test runs. The test has 3 nodes with 256 MiB, 128 shards, and 2 MB of messages per record.

## What held the memory

The 209 to 241 MiB in the collector's log were no measure of it: they include floating garbage, and are the same before and after the fix. Heap dumps showed these holders, each at its highest in six dumps:

| Holder | MiB | Why | Fix |
| --- | --- | --- | --- |
| `ResultCache`: a row, and the last used entry | 23 + 23 | A large result was copied twice on its way in, and again for a read | It keeps the one array |
| Blocks that await the segment writer, and results in apply workers | 29 + 10 | The two had the whole `ResultBudget` each, and seven workers overshot it at once | One limit for both; one worker per 128 MiB of heap |
| Five reusable cursors per shard | 27 | Each kept the last delivery or entry, which no budget counted | They release it |
| `PairSender`: a loaded chunk | 16 | One per pair, without a limit, and kept after its transmission | `ChunkBudget` reserves it before the read |

A pair also read its whole entry of 2 MB again for each chunk of 256 KiB. It now loads its chunks of an entry together.
Those arrays were humongous objects, which need contiguous regions. That is the likely reason why a heap failed with little more than half of it live; the failure at 256 MiB did not recur in nine runs, so it has no dump.

## Result

One run each, on an oversubscribed machine. The live heap is the highest total of `jcmd PID GC.class_histogram`, sampled about once a second.

| | f6c8633e | cd3b9e24 | fixed |
| --- | --- | --- | --- |
| Live heap of the three nodes, MiB | 87, 106, 107 | 101, 106, 141 | 78, 86, 87 |
| With a heap of 128 MiB | not run | two nodes ran out of heap | passed |

What remains is mostly the log cache and the entries that only the WAL has, which follow the heap's size. Tests: `RetainedHeapTest`, `ChunkBudgetTest` and `ResultBudgetTest`.

## Wrong guesses

- The windows that [follow a pair's use](../credit-path.md). Limiting them to four equal shares lowered the median and not the peak. That limit stays.
- The message ring, and the input that I/O threads queue. Neither had more than 3 MiB in a dump.
- Copying each large entry before its apply released one of the five cursors, and was judged by the collector's log.
