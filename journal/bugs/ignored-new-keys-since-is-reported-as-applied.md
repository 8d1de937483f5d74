# A corrected, later `--new-keys-since` was ignored but printed as applied

A model found this in an independent test of related fixes. The operator believed that a lost key was refused, and its retry paid again.

**Cause.** `KeyState.acceptKeysSince` drops a higher value, and the leader answered `Done`.

**Fix.** The leader answers `INVALID_REQUEST`, with the time that is in effect. Apply is unchanged.

**Cost.** The time still cannot be raised: a delayed copy of the first command would lower it again. The operator replays the lost requests in between, which works on an open shard.

**Tests.** `LostExpiryScenarioTest.openShardRefusesALaterTimeForNewKeys` and `ignored-new-keys-since-is-reported-as-applied`.
