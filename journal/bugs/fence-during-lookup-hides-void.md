# A committed void was answered `FENCED`

**Found by** seed 1063 of the simulator's `ledger` mix, at 62b2266b. No release had it.

**How it showed.** A keyed void had committed before its sender's session ended. A repetition got `FENCED`, which says that the key had no record at the fence, instead of the void's result. Nothing was applied twice.

**Cause.** Before a void resolves the key of its hold, `PrerequisiteKeys` looks up the void's own key, without reserving it. That lookup answers for the keys that preceded its start, and may wait for the disk.
The first copy and then the fence were applied meanwhile, so the leader combined an old absence with a new fence.

**Fix.** `PrerequisiteKeys` no longer answers for an ended session. It skips the hold's key and passes the append to `KeyRequests`, which looks the key up under a reservation, and proposes nothing behind a fence.

**Test.** `KeyRaceScenarioTest.voidThatCommitsBeforeItsFenceIsNotFencedByAnEarlierLookup`, `HoldScenarioTest.voidOfAnEndedSessionCancelsNoHold`, and the seeded bugs `fence-overtakes-lookup-of-void` and `fenced-void-cancels-hold`.
