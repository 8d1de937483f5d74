# A checkpoint named ledger-relay was ignored

A model found it, by an independent test of keys and credits. The save was acknowledged, and a trim then deleted the consumer's records.

Formats 2 and 3 ignored that name, so that a relay of release 0.3.0 could not block trims after the upgrade. Nodes now refuse such a relay's library anyway, so
from format 4 on the name is an ordinary one. Older entries replay by the old rule. A refusal would have needed a reserved name for good.

`RetiredConsumerScenarioTest` fails without the fix. `LedgerClientTest` asserted the old behavior, and now asserts the saved checkpoint.
On processes: `tools/reproductions/run reserved-consumer-checkpoint-ignored`.
