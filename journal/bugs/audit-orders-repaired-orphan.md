# The audit ordered the payment of a repaired orphan again

A model found this by an independent test of the audit. A lost orphan was repaired and accepted. A later recovery orphaned another credit of the same shard pair, and the audit ordered the first payment again, under any key that starts with `repair:`.

One hash covered the applied and the lost orphans, so any difference listed every lost range. Each kind now has 32 of the hash's 64 bits, at the cost of a higher collision probability.
A further lost orphan of the pair still lists the accepted ones. The violation and the manual therefore prescribe the key `repair:` plus the credit's request ID, which is safe to repeat from the same debit account until it expires.

`RepeatedRecoveryTest.laterOrphanDoesNotReportAnAcceptedLostOrphanAgain` shows it. On processes: `tools/reproductions/run audit-orders-repaired-orphan-again`.
