# Open: one broadcast on each of several hundred shards exhausts the heap

A model suspected this from the code, and another reproduced it. One node had 400 shards and a heap of 192 MiB. One batch had a record for each shard, which sent 980 bytes to every shard: 157 MB in all.
The node exited with `OutOfMemoryError`. With empty messages, all were delivered. The ledger sends at most one message per record.

`Outbox.isSpillDue` spills no queue below 1 KiB, so such queues can take about 1.2 KB for each pair of a local replica and a shard. `StateLimit` counts them, twice over, through `Outbox.getHeapBytes`.
But it measures applied state once per heartbeat, and all 400 records are admitted before the first is applied. So it refuses only later input.

One attempt failed: with `FIRST_CHUNK_BYTES` at 256, the node ran out of heap as before. That limit is also an apply rule, so stored logs would replay differently.
It failed again with such a rule for format 5, after [loaded chunks got a budget](pair-windows-exhaust-the-heap.md). That heap dump had no single holder: 47 MiB of open and closed blocks, 44 of log entries, 25 of idle
`MessageCommands` buffers, 14 of rings and about 20 of objects per pair. So a fix also needs node-wide limits for the buffers that each of 400 shards keeps.

Two designs were not tried. A leader could reserve the worst case for each shard with an unapplied append, and refuse beyond that; this would refuse plain ledger traffic with hundreds of shards.
Or a node could queue appends ahead of `GrowthFilter`, so that few shards have unmeasured ones at once. That looks feasible, but followers apply what all leaders admit, so it needs tests on several nodes.

`tools/reproductions/run broadcast-on-every-shard-exhausts-heap` shows it.
