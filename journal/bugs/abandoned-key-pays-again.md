# Partly open: an abandoned key paid again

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
The script `key-loss-cannot-be-accepted` showed that clients got `FORBIDDEN` for that setting, because its type was listed as internal instead of as one of format 4. `IncompleteCopyCommandsTest` now sets it.

After that setting, every abandoned key counted as new. An absent UUIDv7 or ULID from before the abandonment now always gets `HISTORY_LOST`, as after a recovery. The cost is that such a key,
if it was never sent, needs a replay or a new key. `KeyLossScenarioTest.acceptedLossStillRefusesAKeyFromBeforeTheAbandonment` fails without that. On processes: `trimmed-abandoned-key-pays-again --accept-loss --uuid7`.

The script's set-up once left the trimmed record in a segment, so it now waits until none remains.

## Open: a key without a time, after the acceptance

Expected failure: `trimmed-abandoned-key-pays-again --accept-loss`. Take two runs that each post n deposits of equal amounts under the sets of keys A and B, trim them, and lose every copy of their runs.
All that remains of the keys is their count and a 64-bit hash. There are far more than 2^64 such sets, so some A and B leave the same bytes on every disk, and a key k is in A only.
After the acceptance, a deposit under k must be refused in the first run, and must commit in the second. Refusing it in both is what the shard does until the acceptance, and an operator may leave it at that:
callers with UUIDv7s continue. The hash could recognize a single lost key, as in the script, but no real run is that small. A filter in the snapshot would be one more copy of the keys, and could be lost like the others.

That proof needs every copy to be gone, as in the script, which zeroes the only run. Other replicas are asked before any abandonment. One damaged page used to cost a whole run, so `RunSalvage` now copies
the intact pages of the leader's damaged run into the run that fills the gap. In `KeyIndexTest.abandonmentKeepsTheKeysOfIntactPages`, that loses under 100 keys per damaged page in place of all 3,000.
It copies nothing if the footer or the group table is damaged, or if the run exceeds half of the free space, and the loss is logged in either case.
It does not read the damaged runs of followers, which stay in `preserved_` files. An import from a backup was not built: it needs a new request that writes verdicts from outside the log. A restore of that backup has the keys.

The cost: the command needs every voter and reads the shard's whole log. A change of leader ends it with `FENCED`, and it must be run again.

`KeyRestorationScenarioTest` and `KeyIndexTest.mergeKeepsTheLaterVerdictOfARepeatedKey` fail without the fix. `KeyAbandonmentScenarioTest` abandoned keys while a voter was down, and now
takes that node's keys afterwards. On processes: `tools/reproductions/run abandoned-key-replay abandoned-keys-verdict-depends-on-leader`.

`KeyAbandonmentScenarioTest` fails without the logged loss. On processes: `tools/reproductions/run trimmed-abandoned-key-pays-again abandoned-cancellation-commits`.
