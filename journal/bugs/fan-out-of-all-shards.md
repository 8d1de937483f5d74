# The fan-out of many shards exhausted the heap

Found by a model, in an independent test of keys and credits. In `fan-out-batch-exhausts-heap`, one legal batch ended nodes with heaps of 256 MiB, and again at each
restart. In `idle-backlog-holds-shards-at-state-full`, messages for one stopped shard held all others at `STATE_FULL`.

Every limit was per shard: 4 MiB of backlog, 12 MiB of unapplied deliveries, and one entry's spilled messages before apply waited for the disk.

From format 4 on, the shards divide 16 MiB of backlog. Deliveries count against the node's uncommitted bytes. `ResultBudget` makes apply wait while
oversized results of any shard have yet to reach the disk. Apply never waits for an acknowledgement, which is a later entry.

With only those changes, the script still failed in three of four runs on busy cores. Heap dumps showed that `ResultCache` kept an uncounted copy of each
shard's last entry, as large as the cache itself. It now counts, and I halved the budget.

With more than 4 shards, backlogs are spilled sooner. Oversized results of one shard can delay apply on the others. Entries of earlier
formats keep their limit. Tests: `BacklogLimitTest` and `FanOutHeapIT`.
