# Replaying subscribers starved each other

Found by a model, in an independent test of limits and access control: `expired-page-reads-starve-subscribers`. On five cores it needed
`FENCELOG_SUBSCRIPTION_COUNT=16000` to fail; with 8,000, no page arrived for 30 s, but some did at the end.

Reads from disk waited without an expiry. Once the queue outlasted the callers' timeouts, every page came too late. Spilled credits were read through the same queue.

Calls now wait in `PageReadQueue` for at most 500 ms, and then get `UNAVAILABLE`. The node's own reads wait behind at most two of them.
Test: `ReadLimitScenarioTest`.
