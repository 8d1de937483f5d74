# The audit ordered the payment of a credit that the cluster had delivered

A model found this by an independent test of the audit. A lost transfer was replayed and paid, a second recovery brought back its original, and the payee's shard then lost the replay's credit. The source delivered the original, but the audit said "pay their payees", which paid twice.

The audit took every settled range for credits without a transfer. A search also settles the messages whose request the source's history has, and once the destination has lost them, no record tells the two kinds apart.

The search now reads the source's record of such a key. If that record sends a message with the same key to the same shard, it logs `MatchOrphans`, and the audit omits the range. The key's verdict alone would not do, because the record may be a refusal.

A session's transfer, or one that is trimmed before the search, is not matched. The violation then says that the payee may already be paid, and prescribes a repair only for a credit that an earlier audit listed as orphaned.
The cost is one read per such orphan, a command of format 4 and an optional snapshot section.

`RepeatedRecoveryTest.auditOrdersNoPaymentForALostReplayWhoseOriginalIsDelivered` fails without the fix, as does `tools/reproductions/run audit-orders-payment-of-redelivered-credit`.
