# Partly open: a key that 1e01aa45 abandoned paid again

A model found this in an independent test of related fixes. That release filled a gap with an empty run, and restored nothing. After the upgrade, `KeyAbandonment` saw no gap, so even a repeated
`--abandon-before` left the keys of retained records absent: a balance of 201 for 101.

A run with fewer entries than ordinals shows such an abandonment. A leader that has one now reads its log and restores every absent key without a command, unless the log says that this was done.
The cost: once per such shard, absent keys and trims get `UNAVAILABLE` until a leader has read the whole log. That also holds until all replicas are upgraded, because the restoration needs format 4.

What remains:

- It logs no loss for the keys that the log lacks. The operator accepted that under the earlier release, and otherwise the upgrade would refuse all new keys for good. Expected failure: the script with `--trim`.
- If that release merged the empty run while keys expired, the count shows nothing. A repeated `--abandon-before` then restores the keys, without refusing any meanwhile; the changelog has that step.
- Only the first such leader compares its index. A replica on which that release abandoned other keys keeps lacking them.

`KeyLossScenarioTest.keysThatAnEarlierReleaseAbandonedAreRestoredWithoutACommand` fails without the fix; `commandRestoresAbandonedKeysThatAMergeHasHidden` covers the merged run. On processes: `tools/reproductions/run key-abandoned-before-upgrade-pays-again`, whose script also takes `--no-command`.
