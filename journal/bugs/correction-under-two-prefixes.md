# A missing debit committed again under another prefix

A model found this in an independent test of [the markers of corrections](missing-debit-under-two-keys.md). A missing debit under `repair:GENERATION:` survived a second recovery, after which the manual ordered it again:
under the credit's request ID, or under the prefix of the new generation. The payer had 2,500 instead of 3,750.

**Cause.** A marker refuses only the other kind of key. Two keys of one kind that differ in their prefix were unrelated.

**Fix.** `CorrectionCheck` looks the key up under the prefix of each generation in which the shard lost history, and a credit's request ID also without one. If one has a record, the append gets `INVALID_REQUEST`.
This needs no marker, and a correction that was lost or refused blocks nothing.

**Cost and limit.** A correction makes two more index lookups per recovery of its shard. After a transfer that was logged as rejected, it needs a new key.
The lookups see only committed keys, so they do not order two requests that are in flight together, one under a credit's request ID and one with a prefix. Nobody has shown that.

**Tests.** `RepeatedRecoveryTest.survivingCorrectionIsNotRepeatedUnderAnotherPrefix` fails without the fix, as does `prefixed-missing-debit-repeats-surviving-one`.
