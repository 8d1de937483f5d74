# A replay on an open shard paid a skipped orphan again

A model found this by an independent test of recovery. After `--skip-orphans` and the opening, a key in a `lost-history` file asked for a replay, and that replay paid 2500 for 1250.

The opening cleared the skipped destinations, although an open shard accepts replays. They now stay until the shard's next recovery begins, and a review on an open shard adds to them.

So the replay of an unpaid transfer to such a destination needs a `repair:` key after the opening too. Keeping the destinations for good would refuse the replays of every later restore.
A key that is first replayed during a later recovery is therefore unprotected, like a [plain retry](retry-of-skipped-orphan.md).

`OrphanScenarioTest.replayOfASkippedOrphanIsRefusedOnAnOpenShard` shows it, as does `tools/reproductions/run replay-after-opening-pays-skipped-orphan`.
