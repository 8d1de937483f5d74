# A lost UUIDv7 paid again if the operator's clock was behind during the recovery

A model found this in an independent test of related fixes. An offline `confirm-copy` ran with a clock that was 10 minutes behind, and the retry of a lost deposit was paid.

**Cause.** The start of the generation served as the time of the recovery, and an offline command has only the operator's clock. The exemption of later keys from the refusals of skipped orphans had the same flaw.

**Fix.** Before its search for orphans, a closed shard logs its voters' time once, with `RecordRecoveryTime`. The later of the two times counts. A snapshot has these times only if there are any.
The timestamps of surviving entries were not used: they precede every lost request, and one wrong clock leaves them too high for good.

**Cost.** One entry and 16 bytes per shard and recovery. Keys that callers create between an offline command and the start of the nodes now need a replay or `--new-keys-since` too, as do new keys if the recovering voters' clocks are ahead.
If the nodes' clocks are behind as well, only `--new-keys-since` can tell the time.

**Tests.** `OperatorClockScenarioTest.lostKeyIsRefusedAfterAnOfflineRecoveryWithAClockThatIsBehind` and `slow-operator-clock-pays-lost-uuid7-again`.
