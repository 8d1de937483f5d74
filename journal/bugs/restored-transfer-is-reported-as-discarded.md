# The replay of a surviving session transfer paid it again

A model found this in an independent test of the clients. After a restore onto the same addresses, a running Java client fails every call with `HISTORY_LOST`, also the Resolve of a transfer that the backup holds.
The manual ordered a replay after that code, and the payee got 2,500 for a transfer of 1,250.

**Cause.** A replay under a session's request ID was an ordinary new key. Only the operator's Resolve kept it from repeating a surviving request.

**Fix.** The shard refuses such a replay with `INVALID_REQUEST` if its session table has the request as committed. It does not answer with a duplicate, because the key itself would stay without a verdict.
The client's error code is unchanged, but `CreditPendingException` no longer claims a discard, and the manual resolves through a new client.

**Tests.** `OrphanScenarioTest.replayOfASurvivingSessionRequestIsRefused` and `restored-transfer-is-reported-as-discarded`.
