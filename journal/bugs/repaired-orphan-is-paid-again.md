# A repaired orphan was paid again by the replay of its transfer

A model found this in an independent test of related fixes. After the deposit that repairs a lost orphan, the payer's shard returned to its old copy once more. The transfer's replay committed, the payee had 2,500 of 1,250, and the audit passed.

**Cause.** The deposit is no message, so the search for orphans did not see it.

**Fix.** The destination logs `RecordRepair` before the deposit, and lists those ranges in `PairRanges`. A source that has neither the message nor its record of the orphan counts it as an unidentified orphan.

**Cost.** Such a recovery needs `--skip-orphans`, because the deposit does not name the transfer. A snapshot and the reply have the ranges only if there are any.

**Tests.** `RepeatedRecoveryTest.repairedOrphanIsNotPaidAgainAfterItsSourceHasLostItsKey` and `repaired-orphan-is-paid-again`.
