# Resolve said never under another spelling of an account

A model found it, by an independent test of cases that other tests and the manual suggested. After `ledger deposit 007`, `resolve --key 007` answered never, because the record's key is `7`.

The ledger checked the record key only for appends, against their payloads. A Resolve or lookup has no payload, so `StateMachine.checkRecordKey` now sees the
record key of every keyed call without a verdict. The ledger refuses a key that parses as an account but is not its canonical decimal form. It refuses an append
under such a key too, so that no request can be pending which cannot be resolved. Other record keys stay valid, since the default machine also serves as a plain log.

The cost: on the ledger's machine, a new keyed record cannot have a key such as `007`. Stored ones keep their verdicts.

`InvalidKeyCallScenarioTest` fails without the fix. On processes: `tools/reproductions/run resolve-padded-account`.
