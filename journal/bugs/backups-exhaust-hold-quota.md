# A consumer's backups exhausted its quota of holds

A model found this in an independent test of limits. No release had it.
With a round trip of 560 ms, the fourth consecutive backup of a `consumer` failed after 172 s. In another run, five backups passed in 352 s.

Each cut wasted holds of 125, 250 and 500 ms, which ended before the next call could arrive. Once the quota was used up, the retries of the shards
succeeded at different times, so their holds did not overlap, and each such round doubled the next charge.

The first hold now follows the measured round trip, a backup waits for the quota, and that wait doubles nothing. After a refusal, a node admits a hold only once
the quota covers two, so the next round is admitted on all shards together. The quota itself is unchanged. Refunds were not tried, because the failed rounds use all of their time.

Cost: two more round trips per cut. The quota covers no two holds of over 2 s, so a consumer on such a link must leave four minutes between backups.

Tests: `BackupScenarioTest.firstHoldCoversALongRoundTrip` and `HoldQuotaTest`. Script: `consumer-backups-exhaust-hold-quota`.
