# Sessions that were opened late exhausted the heap

Found by a model, in an independent test of cases that the manual suggested. In `pending-sessions-exhaust-heap`, a burst of new client IDs got its
epochs below the state limit, and opening their sessions then ended a node with a heap of 128 MiB.

No limit refuses an Open, and a session counted only once it was open. A client ID now counts on every shard from its grant on; each node estimates the
total from its own shards' grants. A first grant also costs 2 KiB of the budget of fences, which bounds the grants between two measurements.

A client with `sessionsOnDemand` now counts like any other, so a node with many reports more state than before. Test: `ClientQuotaScenarioTest`.
