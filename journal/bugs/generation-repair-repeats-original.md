# Partly open: a transfer under `repair:GENERATION:` was paid beside its original

A model found this in an independent test of related fixes. In one run, it replaced a lost orphan, which a third recovery brought back. In another, a second recovery regained the undelivered original, and the audit listed that as unpaid and the correction as orphaned.

**Cause.** Nothing connected such a correction with its original.

**Fix.** A lost orphan is repaired only at its destination: `RepairCheck` refuses a correction that sends to a shard with an unrepaired lost orphan, and names the key of the deposit.
`CreditMatcher` matches a transfer with the credit of a discarded correction whose key is the prefix plus the transfer's key.

**Cost.** A correction waits for a call to its destination. While that shard has an unrepaired lost orphan, any other unpaid transfer to it needs a new key on the open shard.

**Limits.** The first version exempted every skipped destination, and the script's `--skipped` then paid twice. Now only one that does not answer is exempt, because its unpaid transfers have no other key.
No script covers a lost orphan there. A correction with any other suffix is not matched.

**Tests.** `repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey` and `creditOfADiscardedCorrectionIsNeitherUnpaidNorOrphaned` in `RepeatedRecoveryTest`, `generation-repair-outlives-revived-orphan` and `generation-repair-repeats-regained-transfer`.
