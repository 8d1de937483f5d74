# Open: the replay of a `repair:` debit charges again after a restore has undone its orphan

A model found this in an independent test of related fixes. `OrphanFilter.findCorrectionRefusal` checks only `shard:` keys. [An unfinished patch](../experiments/refusals-after-a-recovery.patch) addresses it.

Expected failure: `replayed-repair-of-discarded-generation-charges-again`.
