# A plain `keys reconcile` reported a protection that `--new-keys-since` had removed

A model found this in an independent test of related fixes.

**Cause.** The command printed its default time also for a shard that was open already.

**Fix.** It lists such shards apart, as unchanged. A refusal was rejected, because it would fail the opening of other shards after every later recovery.

**Tests.** `ShardOpeningTest` and `plain-reconcile-misreports-earlier-time`.
