# A leader that lacked keys reported an open hold's key as expired

**Found by** seed 1164 of the simulator's `ledger` mix, at cd3b9e24. No release had it.

**How it showed.** A node installed a snapshot, and became the leader before it had fetched the key runs. A Resolve of a hold got `KEY_EXPIRED`, although the hold's key
[outlasts its timeout](../key-times.md). A caller would have taken that as final, while the hold stayed open.

**Cause.** The key was a UUIDv7 from before the retention. Until holds, that alone proved an expiry, so it took precedence over an incomplete index.

**Fix.** Such a lookup is `EXPIRED_OR_UNKNOWN`, and its call gets `UNAVAILABLE` like any absent key there. The steps of a recovery still treat it as expired.

**A wrong guess.** The hold in that seed had been refused, so the model seemed to be wrong in keeping its key. But the deadline depends on the record alone, not on its result.

**Test.** `KeyTimeScenarioTest.leaderThatLacksKeysDoesNotReportTheKeyOfAnOpenHoldAsExpired`.
