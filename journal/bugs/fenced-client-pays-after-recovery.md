# A fenced Java client posted new keyed payments after a recovery

A model found two ways, by an independent test of the clients. Each key still applied once.

A client that had got `HISTORY_LOST` on one shard omitted its [check for a fence](fenced-client-keyed-appends.md) on all shards. It now makes that check always.
And a shard that had lost the successor's fence let the check pass. Such a shard cannot know which of the earlier epochs were fenced, so the check now fails with `FENCED` for all of them.
`HISTORY_LOST` would be the wrong code, because it would say of a surviving payment that it had no effect.

The cost: after a recovery, a `FencelogClient` that uses only keys must connect again too. A transport and `withoutSession()` continue, as do Resolves and lookups.

`HistoryLossTest` and `ClosedShardScenarioTest.clientWhoseFenceWasLostSendsNoKeyedAppend` fail without the fixes. On processes: `tools/reproductions/run fenced-client-pays-after-recovery`, also with `--lost-fence`.
