# Partly open: a key that nobody replayed pays again

A model found this in the manual, which admitted it. A deposit follows the last backup. The operator restores, omits its replay and opens the shard, and the caller's retry is paid.

**Fixed for a UUIDv7 or ULID.** The opening made every absent key new. But a key that contains a time before the start of the generation can have been in the lost history, so
its append, Resolve and lookup now get `HISTORY_LOST`. A replay settles it. `keys reconcile --new-keys-since` moves that time, for the keys that callers created during the outage.
It is a time and no switch, so that older keys stay refused. The shard logs it with `OpenShard`, and a snapshot has it only if it is set.

The cost: a request that was first sent before the recovery and never answered needs an administrator too. A caller whose clock is ahead by more than the outage is protected only if the operator gives a later time.

**Open for any other key.** Take two runs with the same backup, restore and commands. In one, key K was paid after the backup; in the other, its caller first sends it after the opening.
The disks and the request are equal in both, and the first must be refused while the second must be paid. The shard refuses both until the operator confirms the replays.
A build that went on refusing such keys after the opening was tried. It passed the script, and also gave `HISTORY_LOST` to a key that had never been sent.

`LostExpiryScenarioTest.absentKeyFromBeforeTheRecoveryNeedsAnAdministrator` shows the fix. `tools/reproductions/run unreplayed-key-pays-again-after-restore` is the expected failure.
