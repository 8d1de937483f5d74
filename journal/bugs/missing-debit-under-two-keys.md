# The missing debit of one orphan was posted under two keys

A model found this in an independent test of recovery. The operator skipped a shard that was down, and posted a missing debit under `repair:GENERATION:KEY`. That shard returned, the audit listed the orphan, and the debit under the credit's request ID committed too.
The same model suspected a second way, which another reproduced: a second recovery loses the debit under the credit's request ID and skips its repaired or trimmed orphan. The manual then orders both a correction and the replay of that debit.
Each time the payer had 2,500 instead of 3,750.

**Cause.** Nothing related the two keys.

**Fix.** `CorrectionCheck` stores a marker in the key index before either kind of append, and refuses the other kind with `INVALID_REQUEST`. The marker names the lost request: a correction has that in its key, and the leader reads it from the credit for the other kind.
If the credit is trimmed, lost or unreachable, the marker is a digest of the record key and the payload. Markers are ordinary lost keys, so no format changes, and they outlast a trim.

Rejected: omitting the orphan from the audit. That needs a scan of the payer's log, fails after a trim, and does not cover the second way.

**Cost.** A missing debit waits for three calls to the payee's shard, or for the failure of the first, and for one more log entry. A correction logs two to five. Only an operator who uses both kinds of key is refused by a marker.
A marker precedes its append, so a refused append blocks the other key too, and two unidentified orphans with equal debits look like one. A new key then posts the debit.

**Limit.** Without the credit, two debits that differ in their memo or suspense account both commit. The surviving files are then those of two different orphans, which need both. `replayed-missing-debit-repeats-correction --trim --other-account` shows it.
By the code, a debit that an earlier release posted has no marker, so its other kind of key commits too. That was not run.

**Tests.** `missingDebitIsPostedUnderOneOfItsTwoKeys` and `equalMissingDebitsOfAnUnidentifiedOrphanArePostedOnce` in `RepeatedRecoveryTest` fail without the fix, as do `audit-orders-second-missing-debit` and `replayed-missing-debit-repeats-correction`.
