# A replay could hold AbandonRecords

A model found it by reading `LeaderService.serve`, which handled `AbandonRecords` before it checked that a replay holds a keyed append or Resolve. It did not show on
processes. The leader still accepted only a range that it reported as lost. The replay is now refused like any other, at no cost.

`InvalidKeyCallScenarioTest.replayCannotAbandonRecords` fails without the fix.
