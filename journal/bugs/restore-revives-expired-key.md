# An expired key committed after a restore

A model found it, by an independent test of cases that other tests and the manual suggested. A caller got `KEY_EXPIRED` and paid under a new key. After a restore, the delayed first attempt committed too.

The restore brought back the backup's horizon, and the key clock gains nothing for the lost time. Now the leader logs an expiry by the current setting just before the entry that opens the shard.
Its clock is the start of the generation, which follows all of the lost history. Expiring at the start of the generation instead would have refused the replays of old payments.

No surviving disk knows a retention that was set or shortened only in the lost history. So an absent key with a time before the generation [gets `HISTORY_LOST`](unreplayed-key-pays-again.md) under any retention.
A first fix applied the logged retention too, which missed that case and [expired valid keys](opening-expires-keys.md).

The cost: the downtime before a recovery no longer lengthens the retention, and opening a shard needs the metadata shard.

`LostExpiryScenarioTest` fails without the fix. On processes: `tools/reproductions/run restore-revives-expired-key lost-retention-revives-expired-key`.
