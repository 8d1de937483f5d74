# Large query results blocked the reads of a shard

A model found this, by an independent test of the new memory limits. After 500 queries with results of 1 MiB had completed, a small query waited for over 10 s.
No release had it.

`ReadQueue` stops after 1 MiB of results per flush, and nothing requested the next flush, so the shard served one result per tick. Attempts that had timed out stayed
queued beside their retries. Such a backlog now continues in the next iteration of the event loop, and a query that has waited in it for 1 s gets `UNAVAILABLE`.

`ReadLimitScenarioTest.largeQueryResultsDoNotWaitForTicks` and `tools/reproductions/run large-query-results-block-reads` show it.
