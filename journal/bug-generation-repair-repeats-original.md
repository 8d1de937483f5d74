# A transfer under `repair:GENERATION:` was paid beside its original

A model found this in an independent test of related fixes. In one run, it replaced a lost orphan, which a third recovery brought back. In another, a second recovery regained the undelivered original, and the audit listed that as unpaid and the correction as orphaned.

**Cause.** Nothing connected such a correction with its original.

**Fix.** A lost orphan is repaired only at its destination: `RepairCheck` refuses a correction that sends to a shard with an unrepaired lost orphan, and names the key of the deposit.
`CreditMatcher` matches a transfer with the credit of a discarded correction whose key is the prefix plus the transfer's key.

**Cost.** A correction needs an answer of its destination, unless that is skipped.

**Limits.** A skipped destination is not checked, because its unpaid transfers have no other key. By the code, a correction can thus still be paid beside a lost orphan of a skipped shard that a later recovery brings back.
A correction with any other suffix is not matched.

**Tests.** `repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey` and `creditOfADiscardedCorrectionIsNeitherUnpaidNorOrphaned` in `RepeatedRecoveryTest`, `generation-repair-outlives-revived-orphan` and `generation-repair-repeats-regained-transfer`.
