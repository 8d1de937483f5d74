# Many small messages exhausted the heap

A model found this in an independent test of the clients. In `message-results-exhaust-heap`, each of 100 shards sends 25,000 messages of 4 bytes, whose results
have 1,000 bytes. Nodes with heaps of 256 MiB ended, sometimes again at a restart. Four times the messages did so with empty results.

There were two causes:

- Deliveries were cut by bytes alone, so one entry yielded 4 MB of results.
- `ResultBudget` checked the disk's backlog when a follower's batch was queued, not when it started. So every shard could add one batch of results or spilled messages.

The heap dumps of the two cases held 119 and 117 MiB in caches whose limit is 32 MiB, and 51 and 74 MiB of blocks that waited for the disk.

Deliveries and entries are now cut at 512 messages. A worker starts no batch while the backlog is full, and smaller entries whose results are twice their size count
together. Oversized results make the next tick evict the caches. From reading the code, not from a dump, the senders of a node now share eight disk reads, because each returns a whole entry.

A burst of messages takes more entries; I did not measure that cost. With the fix, the script passed two runs, and one each with 300 and 400 records and empty results.
Without it, one run of the default size and one with 400 records failed, and one with 300 passed. `DeliverySizeScenarioTest` shows the first cause, and only
`RECORD_COUNT=400` with `--control` the second.

A sender's loaded chunk, of up to 256 KiB, is still limited per pair and not per node. Those chunks held 1 MiB in the first dump.
