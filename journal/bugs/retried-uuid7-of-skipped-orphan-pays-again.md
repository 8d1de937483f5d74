# A skipped orphan's refused UUIDv7 committed after the acceptance and `--new-keys-since`

A model found this in an independent test of related fixes. The retry got `HISTORY_LOST`, so the operator accepted the key loss, and the next retry paid again.

**Cause.** The refusal of a key by its time, which is not stored, preceded the stored refusal of a possible orphan.

**Fix.** `KeyRequests` stores the key as lost if its append or plain Resolve may concern an orphan of the latest recovery.

**Cost.** After a skip, such a key can no longer be replayed once its caller has retried or resolved it, like a key without a time.

**Tests.** `OrphanScenarioTest.retryOfASkippedOrphanWithATimeInItsKeyIsRefusedPermanently` and `retried-uuid7-of-skipped-orphan-pays-again`.
