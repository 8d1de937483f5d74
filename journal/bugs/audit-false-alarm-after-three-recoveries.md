# After three recoveries, the audit asked for the check of a paid credit

A model suspected this from reading the code, and another reproduced it. A session's undelivered transfer is lost, replayed and paid. A second recovery brings back the original, and a third makes the payee's shard lose the replay's credit.
The original is then delivered, and the audit had a violation about the lost credit, whose payee "may already be paid". By the violation's rule, that caused no second payment.

**Cause.** The search connects an orphan with a surviving transfer through its idempotency key, and the original has none.

**Fix.** For an orphan of a stream that the source has discarded, `SessionReplayScan` computes the request IDs that the replays of its sessions' records would have. The record that matches is then compared like a keyed one.

**Cost and limit.** Each pair with such orphans reads the last 65,536 records, but only the first 64 MiB of them, once per search. An unbounded scan would keep the shard closed for as long as its log takes to read.
For an original outside that range the violation remains, and allows a repair only if an earlier audit listed the credit as orphaned. The script below shows it with `--false-alarm --long-log`.
With `--trim`, the original is not delivered again, and the audit rightly reports a missing credit.

**Tests.** `RepeatedRecoveryTest.auditOrdersNoPaymentForALostReplayWhoseSessionTransferIsDelivered` fails without the fix, as does `audit-orders-payment-of-redelivered-session-credit --false-alarm`.
