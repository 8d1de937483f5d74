# Tens of thousands of connects on a transport delayed its clients' keyed appends

A model found this in an independent test of related fixes. Beside 100,000 connects, the median keyed append took 5.4 s.

A keyed append waits for a `CheckSession`, which queued behind the grants and opens of all other clients. It now has its own queue in `Route`, and the queues take turns. The median is then 185 ms. The cost is that queue per shard.

Test: `EpochEndTest.backlogOfConnectsDelaysNoKeyedAppend`. Script: `connect-backlog-delays-keyed-appends`.
