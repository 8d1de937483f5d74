# Open: opening a restored shard expires keys by a removed retention

A model found this in an independent test of keys and credits.
The retention was removed after a backup. After the restore and the replays, the opening expired a key that had never expired.

The [fix of revived keys](bug-restore-revives-expired-key.md) applies the logged retention through the start of the generation, and no disk knows when the lost history removed it. That fix stays, because `KEY_EXPIRED` is an error, while a revived key pays twice. Not tried yet: let the operator state the time of the change.

Expected failure: `opening-expires-keys-by-removed-retention`.
