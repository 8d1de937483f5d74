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
None of these dumps was of a failure, and the next full test run failed again.

## Result

One run each, on an oversubscribed machine. The live heap is the highest total of `jcmd PID GC.class_histogram`, sampled about once a second.

| | f6c8633e | cd3b9e24 | fixed |
| --- | --- | --- | --- |
| Live heap of the three nodes, MiB | 87, 106, 107 | 101, 106, 141 | 78, 86, 87 |
| With a heap of 128 MiB | not run | two nodes ran out of heap | passed |

What remains is mostly the log cache and the entries that only the WAL has, which follow the heap's size. Tests: `RetainedHeapTest`, `ChunkBudgetTest` and `ResultBudgetTest`.

## The cause of the failure

It needs an idle machine, on which two fast nodes outrun the segment writer of the third: four tests at a time then failed in 6 of 16 runs. Three dumps at the failure agreed.
Blocks that awaited the segment writer took 87 to 90 MiB, and the same entries took 104 to 108 more in the WAL's tail.

A follower dropped entries above a backlog of six times `maxUncommittedBytes`. That setting has a floor of 16 MiB, so every heap under 512 MiB allowed 96 MiB, and held it twice.
The limit is now at most 3/16 of the heap, but no lower than the backlog at which a leader refuses appends: 48 MiB here. Larger heaps kept their limit, until [one of them failed too](slow-disk-exhausts-follower-heap.md).

The unchanged test then passed 20 of 20 such runs. The highest heap after a full collection fell from 233 to 182 MiB, and was at most 110 on the five other nodes with the most such collections. Test: `TuningTest`.

## Wrong guesses

- That humongous arrays failed a half-empty heap. It was full.
- The windows that [follow a pair's use](../credit-path.md). Limiting them to four equal shares lowered the median and not the peak. That limit stays.
- The message ring, and the input that I/O threads queue. Neither had more than 3 MiB in a dump.
- Copying each large entry before its apply released one of the five cursors, and was judged by the collector's log.
