# A burst of large messages exhausts a small heap

**Symptom.** A node of `FanOutHeapIT` ended with an `OutOfMemoryError`, in one of two full test runs and in one of two separate ones.

**A suspect.** Since [a pair's window follows its use](../credit-path.md), the only source of a shard got 1 MiB instead of its equal share of 32 KiB. The test has 128 such shards on each node, and a heap of 256 MiB.

**Change.** A window is at most four equal shares: 128 KiB there, and 410 KiB with 40 shards. The gain of a busy pair over a long round trip was not measured again.

**Result.** Six of six runs passed. The median heap after a collection fell from 149 to 178 MiB to 111 to 157. The highest stayed at 219 to 241 MiB, so the margin is small.

**The bug is still open.** The next full test run failed again, 13 s into the burst. A trial with equal windows showed no clear difference, on an oversubscribed machine.
Copying each entry of over 16 KiB before its apply, so that no shard keeps a large buffer or a log chunk, made no difference in two runs against two: the highest heap was 209 to 226 MiB either way.
No heap dump has been taken, and f6c8633e was not measured. The remaining suspects are the message ring and the input that I/O threads queue.
