# The search for mixed-case keys stopped payments after an upgrade

A model found this in an independent test of [that search](upgraded-key-pays-again.md). No release had it. After an upgrade from 0.4.0, a shard refused every new UUID for 66 s per GB of its log.

The leader read one chunk per tick, and a steady replica is ticked every 100 ms. It now starts each read when the last one ends, also when it restores missing keys.
And every spelling of a key has the same time, so a key whose time is later than all in the index cannot repeat one, and does not wait.

Keys without a time, such as a UUIDv4, still wait for one pass over the retained log. Accepting them earlier could pay twice.

Test: `MixedCaseKeyScenarioTest`. Script: `spelling-scan-stops-payments-after-upgrade`.
