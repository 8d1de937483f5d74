# Partly open: a key that 1e01aa45 abandoned paid again

A model found this in an independent test of related fixes. That release filled a gap with an empty run, and restored nothing. After the upgrade, `KeyAbandonment` saw no gap, so even a repeated
`--abandon-before` left the keys of retained records absent: a balance of 201 for 101.

A run with fewer entries than ordinals shows such an abandonment. A leader that has one now reads its log and restores every absent key without a command, unless the log says that this was done.
The cost: once per such shard, absent keys and trims get `UNAVAILABLE` until a leader has read the whole log. That also holds until all replicas are upgraded, because the restoration needs format 4.

If the log lacks some of those keys, the restoration records that, and a repeated `--abandon-before` logs the loss. It used to report success and leave them absent.
`KeyLossScenarioTest.commandLogsTheLossOfTrimmedKeysThatAnEarlierReleaseAbandoned` fails without that, and so does the script with `--trim`.

What remains:

- Without that command, no loss is logged. The keys are gone, so [no node can tell](abandoned-key-pays-again.md#open-a-key-without-a-time-after-the-acceptance) their retries from new requests,
  and the upgrade itself would have to refuse every new key. Expected failure: the script with `--trim --no-command`.
- If that release merged the empty run while keys expired, the count shows nothing. A repeated `--abandon-before` then restores the keys, without refusing any meanwhile; the changelog has that step.
- Replicas may have abandoned [different keys](key-abandoned-on-second-replica-pays-again.md#what-remains).

`KeyLossScenarioTest.keysThatAnEarlierReleaseAbandonedAreRestoredWithoutACommand` fails without the fix; `commandRestoresAbandonedKeysThatAMergeHasHidden` covers the merged run. On processes: `tools/reproductions/run key-abandoned-before-upgrade-pays-again`, whose script also takes `--no-command`.
