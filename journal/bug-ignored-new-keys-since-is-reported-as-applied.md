# Open: a corrected, later `--new-keys-since` is ignored but printed as applied

A model found this in an independent test of related fixes. `KeyState.acceptKeysSince` drops a higher value. [An unfinished patch](../experiments/refusals-after-a-recovery.patch) addresses it.

Expected failure: `ignored-new-keys-since-is-reported-as-applied`.
