# A repeated grant fenced a later process

A model found it, by an independent test of the clients. The reply to a grant was lost, and another process connected. The retry of `connect`, `fenceClient` or `client fence` then fenced that process.

The client answered every mismatch with a new grant on the current epoch. It now reads the epoch first, and renews that condition only after a grant with a single attempt, or if the epoch has fallen.
Otherwise connecting fails with `FENCED`. A fence opens the later epoch on every shard, which ends the old one. Starting with a grant on epoch 0, as before, would leave a lost reply ambiguous.

The cost: a new client ID needs one more round trip, and a connect that overlaps both a retry and another connect fails.

`EpochRequestTest` fails without the fix. The mock nodes of the client's tests now answer the read. On processes: `tools/reproductions/run fence-retry-fences-later-process connect-retry-fences-later-process`.
