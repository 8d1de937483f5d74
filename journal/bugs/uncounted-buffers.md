# Unread replies and oversized calls ended a node

Found by a model, in an independent test of limits and access control. With a heap of 256 MiB, `unread-replies-exhaust-direct-memory` and
`uncounted-call-bytes-exhaust-heap` each ended a node with `OutOfMemoryError`.

The buffer limits counted a frame's contents, but a frame after a large one had 512 KiB of capacity. Only appends and queries counted with their size.

Frames and read buffers now count with their capacity, and a frame that waits behind another is copied to its exact size. The client port takes at most a
quarter of the direct memory. `FieldSizes` measures every field of every request. Reading the code showed the same mistake in these places:

| Place | Fix |
| --- | --- |
| Calls that wait for the audit log | Large ones are refused beyond 8 MiB |
| Messages that `DestinationChecks` predicts for a full shard | A budget per node; further records get `STATE_FULL` |
| Query results | A shard produces about 1 MiB per flush, and forwarded results above 16 KiB use the bulk connection |
| `Replay` | It costs what its request costs |
| `FetchSnapshot` above the applied index wrote a snapshot per call | Refused |

Queries and backup chunks still cost nothing for their replies. A reply is encoded at once, where the buffer limits count it, and charging 1 MiB per
query would leave one balance lookup in flight. The buffer of an incomplete TLS record is still not counted.

The cost is one more copy of each frame that waits, and reflection for each call but an append; neither was measured. Tests: `BufferAccountingTest`,
`CallSchedulerTest`, `CallAuthorizerTest`, `PredictionLimitTest`, `ReadLimitScenarioTest`, and `RequestFloodIT`, which floods processes with every type of request.
