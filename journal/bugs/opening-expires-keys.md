# Opening a restored shard expired keys by a removed retention

A model found this in an independent test of keys and credits.
The retention was removed after a backup. After the restore and the replays, the opening expired a key that had never expired.

The first [fix of revived keys](restore-revives-expired-key.md) applied the logged retention through the start of the generation, although no disk knows whether the lost history
changed it. After an upgrade that value was even an estimate, too low if the retention had been raised. The opening now uses only the current setting, which the operator controls.
The guess has become unnecessary: only a key with a time can expire, and [such a key from before the generation](unreplayed-key-pays-again.md) no longer counts as new.

The cost: a key that expired in the lost history under a shorter retention gets `HISTORY_LOST` in place of `KEY_EXPIRED`.

`LostExpiryScenarioTest.keyThatExpiredInTheLostHistoryCannotCommit` shows it. On processes: `tools/reproductions/run opening-expires-keys-by-removed-retention restore-of-earlier-backup-expires-valid-keys`.
