# `SqlConsumer` counted records twice

A model found it, by an independent test of the clients. The counts were too high after a write error of the database, and after a paused instance had resumed behind its replacement.

After the error, the shared connection was outside a transaction, so the pages of other shards were stored in part. And an instance never compared its page with the stored offset.
Each page now has its own connection, and its transaction first advances the offset on the condition that the page starts there. An instance that fails this condition stops.

The cost is one connection per page. Two cases of `SqlConsumerTest` fail without the fix. On processes: `tools/reproductions/run sql-consumer-double-counts-after-full-disk sql-consumer-double-counts-after-pause`.
