# Open: after three recoveries, the audit can ask for the check of a paid credit

A model suspected this from reading the code, and another reproduced it. A session's undelivered transfer is lost, replayed and paid. A second recovery brings back the original, and a third makes the payee's shard lose the replay's credit.
The original is then delivered, and the audit has a violation about the lost credit, whose payee "may already be paid".

It causes no second payment. The violation allows a repair only if an earlier audit listed the credit as orphaned, and none does. By that rule the payee ended with 1,250 of 1,250, also with a trimmed transfer, whose credit `post-missing` paid.

The alarm remains because the search connects an orphan with a surviving transfer through its idempotency key, and the original has none. Only the ledger's audit can connect them, and it stores nothing. No fix was built.

`audit-orders-payment-of-redelivered-session-credit` checks the balance, and with `--false-alarm` it is the expected failure.
