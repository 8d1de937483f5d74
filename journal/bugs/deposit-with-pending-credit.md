# A deposit reported a pending credit

A model found it, by an independent test of the clients. If the network failed just after the committed reply, a keyed deposit or a transfer within one shard exited with 4.

A keyed `Posted` without a credit can also be a transfer whose record is trimmed, so `postCredit` looks it up. The outcome of an append has no such ambiguity.
The command and `transferAndCredit` now make no further call for it. An application's own `postCredit` of such a `Posted` still needs that lookup.

It costs nothing. `KnownVerdictTest` fails without the fix. On processes: `tools/reproductions/run deposit-reports-pending-credit`.
