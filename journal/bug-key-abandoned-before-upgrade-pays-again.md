# Open: a key that 1e01aa45 abandoned pays again

A model found this in an independent test of related fixes. `KeyAbandonment` sees no gap in its empty run.

Expected failure: `key-abandoned-before-upgrade-pays-again`.
