# An abandoned key paid again although its record was retained

A model found it, by independent tests of cases that the manual and a review of the code suggested. After `keys reconcile --abandon-before`, the replay that the
manual ordered paid a retained deposit again. If a node with the keys was down during the command, the verdict afterwards depended on which node led.

The leader gave up whatever its own index lacked. It now waits until every voter and every running node of the placement has denied having the range. It then reads all
stored entries, and logs each verdict that its index lacks under a new ordinal. Rebuilding the old ordinals would need the horizon at each entry, which a trim removes.
Only then does it store empty runs. Retention pauses while the leader lacks keys.

Three related faults were fixed with it. A peer donated nothing unless it had the first key of the first gap. A merge chose either of two entries with one ID. And a repeated or
delayed command abandoned keys that were lost after it was sent, so `AbandonKeys` now carries a `readIndex`.

A key whose entry was trimmed still counted as new. A second model found that this includes a cancellation that no trim follows, since compaction deletes the entries before the first retained record.
The scan now counts the keys of the consecutive entries at the end of the log. If a gap starts below them, the leader logs `RecordKeyLoss` first, and absent keys get `HISTORY_LOST`.
That refuses new keys without a time too, until an operator sets `acceptedKeyLossMillis`. A complete restoration refuses nothing.
The script showed that clients got `FORBIDDEN` for that setting, because its type was listed as internal instead of as one of format 4. `IncompleteCopyCommandsTest` now sets it.

What remains: after that setting, an abandoned key counts as new. No node has its ID, so its retry cannot be told from a new key. The intact pages of a damaged run are kept in its file, but are not read.

The cost: the command needs every voter and reads the shard's whole log. A change of leader ends it with `FENCED`, and it must be run again.

`KeyRestorationScenarioTest` and `KeyIndexTest.mergeKeepsTheLaterVerdictOfARepeatedKey` fail without the fix. `KeyAbandonmentScenarioTest` abandoned keys while a voter was down, and now
takes that node's keys afterwards. On processes: `tools/reproductions/run abandoned-key-replay abandoned-keys-verdict-depends-on-leader`.

`KeyAbandonmentScenarioTest` fails without the logged loss. On processes: `tools/reproductions/run trimmed-abandoned-key-pays-again abandoned-cancellation-commits`.
