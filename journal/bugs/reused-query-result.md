# A query returned another caller's result

A model found it, by an independent test of the clients. A custom state machine reused one array for its results, and about 12% of concurrent HTTP queries got another account's balance.

`ReadQueue` passed the machine's array to the thread that encodes the reply. It now copies the array, as the results of `apply` are copied. That is one copy of at most 1 MiB per query.

`QueryResultScenarioTest` fails without the fix. On processes: `tools/reproductions/run query-returns-other-callers-result`.
