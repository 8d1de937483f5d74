# A third recovery revived a repaired orphan

A model saw this in one random run of an independent test, and another wrote the script. Both shards had lost a credit, and the operator repaired it with a transfer. The payee's shard then returned to a copy
with the orphan, the repair was delivered again, and the payee had 2,500 for a payment of 1,250.

**Cause.** The repair was in the payer's history, and the credit that it replaced in the payee's.

**Fix.** The repair is now a deposit to the payee, so a recovery that brings the orphan back discards it. `RepairCheck` admits a key of `repair:` plus a message's request ID only on that message's destination,
and only while the two shards' ranges show it as a lost orphan. That covers its replay too.

The first version failed the opposite case: the payer's shard regained the transfer, and delivered it beside the deposit. So a source now restarts the stream of a destination that has lost an orphan, and the repair waits for that.
The regained transfer is then disputed, and `CreditMatcher` counts the deposit as its credit.

**Cost.** A repair needs both shards. The suspense account keeps the missing debit, as for any other orphan.

**Tests.** `repairIsUndoneAndRefusedOnceItsOrphanIsRegained` and `repairedCreditIsNotUnpaidOnceItsTransferIsRegained` in `RepeatedRecoveryTest`, and `third-recovery-revives-repaired-orphan`.
