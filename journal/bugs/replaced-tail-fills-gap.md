# Partly open: a replaced tail could fill a gap

A model suspected it, by reading the fix for tails from before format 3. If every peer had lost the committed entries, a replica committed its own, as long as they had as many records.
A simulated former leader did so with a replaced request, when its peers' answers were changed to report such a gap. It was not shown on processes.

`TrialApplier` now also requires that the snapshot has committed each session's request in those entries. Otherwise they go to a `lost-history` file.

A snapshot has no verdicts of idempotency keys, so a model found by reading that a tail of keyed requests or messages was still compared by its offsets alone. For such a tail, `GapCheck` now applies the donor's
later entries to the same copy, and commits the tail only if the result has the snapshot's state hash. If the donor lacks some of those entries too, the tail must cover every index and offset of the gap, which remains no proof.

The cost: that replica reads the donor's log from the gap through the snapshot once, and holds one more copy of the state meanwhile. This applies only to tails from before format 3.

`UpgradedTailScenarioTest` shows it.
