# The audit ordered the payment of a credit that the cluster had delivered

A model found this by an independent test of the audit. A lost transfer was replayed and paid, a second recovery brought back its original, and the payee's shard then lost the replay's credit. The source delivered the original, but the audit said "pay their payees", which paid twice.

The audit took every settled range for credits without a transfer. A search also settles the messages whose request the source's history has, and once the destination has lost them, no record tells the two kinds apart.

The violation now says that the payees may already be paid. It prescribes a repair only for a credit that an earlier audit listed as orphaned, which this one never is, and whose payee the operator's records show as unpaid.
The audit still fails in this case until `ledger accept-losses`. Omitting the range would need its kind in the log and the snapshot; no format changed.

`RepeatedRecoveryTest.auditOrdersNoPaymentForALostReplayWhoseOriginalIsDelivered` shows it.
The script `audit-orders-payment-of-redelivered-credit` repairs every credit that the audit reports as lost, so it stays an expected failure.
