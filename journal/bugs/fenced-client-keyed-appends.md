# A fenced client still sent keyed appends

A model suspected it, during an independent test of the Java client. A fenced client's new appends committed if they had an idempotency key.

A keyed append names no session, so no reply told the client of the fence, and only a session's appends checked the flag.
A `FencelogClient` now sends a keyed append only after a linearizable `CheckSession` on its shard. Appends that are submitted together share one check.
Naming the session in the append instead would refuse the retry of an append that may have committed.

A model that tested the fix found two regressions, both fixed. Under TLS, the check needed the admin role (`AccessPolicyTest`, `client-role-cannot-send-keyed-appends`).
And it waited behind the client's reads, so it now belongs to the class of fences (`EpochEndTest`, `read-backlog-starves-keyed-appends`).

The cost is one round trip without an fsync before such an append. A transport and `withoutSession()` have no fence, and no such cost.

`SessionReadTest.fenceEndsTheCallsOfAClientThatOnlyAppendsWithKeys` fails without the fix. `EpochEndTest` covers shared checks and pending appends.
