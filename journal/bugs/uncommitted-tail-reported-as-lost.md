# An uncommitted tail was reported as lost history

A model found this in an independent test of recoveries. After a `confirm-copy` without a loss, a deposed leader saved its uncommitted tail as lost history, and the caller's retry got `HISTORY_LOST`.

Since [an earlier fix](recovery-discards-acknowledged-tail.md), a returning node saved every tail that a later generation replaced. But if the kept log has a later term of the tail's own generation,
a majority had elected a leader without that tail, which therefore never committed. `ShardContext` and `TailResolver` now discard such a tail, as they would have before the recovery. A reused term is still saved.

`LostTailScenarioTest.tailThatAnElectedLeaderReplacedIsNotSaved` shows it, for entries and for a snapshot. On processes: `tools/reproductions/run uncommitted-tail-reported-as-lost-history`.
