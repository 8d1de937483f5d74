# The lookup of an abandoned key found no verdict, instead of `HISTORY_LOST`

A model found this in an independent test of related fixes. A posted key got 404, "its request may still commit", because only appends and Resolves consulted `KeyLossFilter`.

A lookup now gets `HISTORY_LOST` whenever a Resolve would, also for a possible skipped orphan. It stores nothing, so the key counts as new once the loss is accepted.

`KeyLossScenarioTest.lookupAndStatusReportTheLossUntilItIsAccepted` fails without the fix. On processes: `tools/reproductions/run lookup-reports-abandoned-key-as-absent`.
