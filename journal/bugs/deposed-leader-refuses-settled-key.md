# A deposed leader refused a settled key for lack of a time

**Found by** seed 3843 of the simulator's `ledger` mix, at 62b2266b. No release had it.

**How it showed.** A leader woke from a pause, after its successor had committed a keyed record. A Resolve of that key without `createdAtMillis` got `INVALID_REQUEST`,
which is final and says that the key has no verdict. A caller could take the payment for failed.

**Cause.** A verdict is true on any replica, and an absent key normally goes through the log, which a deposed leader cannot commit. The refusals of an absent key by its time did neither, so they were stale reads.
`KEY_EXPIRED` had the same gap, for a key that the successor stored with a later time or as a hold.

**Fix.** `KeyRequests.confirmRefusal` holds both errors for a read round, as a lookup always was. A deposed leader then answers with a retriable error.

**Test.** `KeyTimeScenarioTest.deposedLeaderDoesNotRefuseASettledKeyAsAbsent`, and the seeded bugs `key-refusal-without-read-round` and `void-refusal-without-read-round`.
