# The replay of a payment whose key is another request's ID was refused

A model found this in an independent test of related fixes. A fee had the request ID of a surviving transfer as its key, and the error told the operator to omit its replay. [The refusal of surviving requests](restored-transfer-is-reported-as-discarded.md) had introduced that.

**Cause.** It checked only the key's text.

**Fix.** `OrphanFilter` compares the replay with the session's record, and refuses it only if they have the same record key, or that record is trimmed. The error says how to send another request.
A first fix compared the payloads too. A second model then paid a surviving transfer again, by a replay without its memo: `replay-without-memo-repeats-surviving-transfer`.
An application's key such as `repair:20270109:x` still reads as a correction of an earlier generation, and its replay needs the current prefix.

**Tests.** `OrphanScenarioTest.replayOfASurvivingSessionRequestIsRefused` and `replay-keyed-by-request-id-is-refused`.
