# Open: an expired cancellation makes `--abandon-before` log a loss although the log is complete

A model found this in an independent test of related fixes. `KeyAbandonment` counts keys by today's horizon.

Expected failure: `expired-cancellation-causes-false-key-loss`.
