# The audit missed an orphan that its destination had lost

A model found this by an independent test of recovery. An orphan's missing debit was posted, and then the payee's shard lost the credit. The payee was unpaid, and the audit passed.

Neither shard's ledger had a trace of the credit, but the source had logged its pair number as a settled orphan. The audit now compares those ranges with what the destination has, and names the lost credits until `ledger accept-losses`.

The cluster cannot pay such a credit itself, because no surviving record has its payee. An operator does, from the earlier audit's line. An orphan that an earlier release settled is covered only once a search of this release has seen it.
Each audit makes one more call per shard, and two per pair of a source with settled orphans.

`RepeatedRecoveryTest.auditReportsAnOrphanThatItsDestinationHasLost` shows it, as does `tools/reproductions/run lost-orphan-leaves-payee-unpaid`.
