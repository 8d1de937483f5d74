# An offline recovery reverted a setting

A model found this, by an independent test of the operator's tools. The only survivor of the metadata shard had missed `retentionBytes=0`, which another surveyed
directory held. After `unsafe-recover` on the directories, the old value was in force, and an unaffected shard trimmed its records.

A generation continues from the chosen node's copy of the metadata, and its version then exceeds all others. Running nodes exchange their copies, but stopped ones
cannot. `OfflineRecovery` now first writes the newest copy into the chosen directory. It refuses that for a directory that was initialized again, which only a
running node can distrust. `OnlineRecovery` had the same race until the next poll, and now waits for the chosen node to have the newest version; that wait has no test of its own.

`RecoveredSettingsTest` and `tools/reproductions/run offline-recovery-reverts-settings` show it.
