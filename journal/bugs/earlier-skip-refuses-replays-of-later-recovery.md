# An unaccepted skip of orphans refused a later recovery's replays for good

A model found this in an independent test of related fixes. The callers used sessions, so nothing had asked the operator to accept the first loss.

**Cause.** `KeyLossFilter` treated every replay as a possible orphan of the earlier recovery, and stored its key as lost.

**Fix.** The replay of a session's request commits if its epoch was granted since that recovery. Any other replay is refused without a stored verdict, and commits once the loss is accepted.

**Cost.** The operator must leave requests from before the earlier recovery out of those replays, as the error says.

**Tests.** `keyLossOfAnEarlierRecoveryLeavesAReplayUnsettled` and `keyLossOfAnEarlierRecoveryRefusesOnlyTheReplaysOfEarlierSessions` in `OrphanScenarioTest`, and `earlier-skip-refuses-replays-of-later-recovery`.
