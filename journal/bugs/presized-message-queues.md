# Presized message queues exhausted the heap

A model found it, by an independent test of the heap's bounds. On 150 shards with heaps of 256 MiB, 13.5 MB of small messages ended the nodes with `OutOfMemoryError`.

A pair's queue allocated room for as many messages as its previous burst had, at the size of the first new one: up to 16 KiB for each of 22,500 pairs. The limits count only the used bytes.
A queue now grows by doubling from its first message, and shrinks once less than a quarter of it is in use. The cost is more allocations per burst.

`MessageQueueTest` fails without the fix. On processes: `tools/reproductions/run presized-message-queues-exhaust-heap`.
