# Open: an unaccepted skip of orphans refuses a later recovery's replays for good

A model found this in an independent test of related fixes. `KeyLossFilter` applies to those replays too. [An unfinished patch](../experiments/refusals-after-a-recovery.patch) addresses it.

Expected failure: `earlier-skip-refuses-replays-of-later-recovery`.
