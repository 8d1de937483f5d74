# A fenced client kept reading

A model found it, by an independent test of the clients. A client that only read or subscribed never noticed that another process had taken its ID.

Only the reply to a write told a client that it was fenced. Its reads and queries now name its session, and the leader answers `FENCED` if that has ended.
Asking the home shard instead would make each read depend on a second shard.

The cost is a wire message before each such read, and one table lookup. `SessionReadTest` fails without the fix. On processes: `tools/reproductions/run fenced-client-keeps-reading`.
