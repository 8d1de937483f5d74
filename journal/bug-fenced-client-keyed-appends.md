# A fenced client still sent keyed appends

A model suspected it, during an independent test of the Java client. A client that had already received `FENCED` sent new appends with an idempotency key.

Only the appends of a session checked the flag. Keyed appends now fail with `FENCED` too. After a loss of history they are still sent, because repeating one is how an application learns its verdict.

This is a partial fix. A keyed append names no session on the wire, so it still commits until a read or an append without a key has told the client of the fence. It commits at most once.

`EpochEndTest.fencedClientRefusesKeyedAppends` fails without the fix.
