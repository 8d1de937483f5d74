# A replaced tail could fill a gap

A model suspected it, by reading the fix for tails from before format 3. If every peer had lost the committed entries, a replica committed its own, as long as they had as many records.
A simulated former leader did so with a replaced request, when its peers' answers were changed to report such a gap. It was not shown on processes.

`TrialApplier` now also requires that the snapshot has committed each session's request in those entries. Otherwise they go to a `lost-history` file.
A snapshot has no verdicts of idempotency keys, so a tail of only keyed requests or messages is still compared by its offsets alone.

`UpgradedTailScenarioTest` shows it.
