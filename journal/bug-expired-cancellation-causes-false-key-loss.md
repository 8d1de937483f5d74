# Partly open: an expired cancellation made `--abandon-before` log a loss although the log was complete

A model found this in an independent test of related fixes: the shard then refused every new key. `KeyAbandonment` counts the keys in the log to see which ordinals it has restored.
A Resolve takes no ordinal if its key has expired by then, and the scan knows only today's horizon, so it counted none that has expired since.

Counting them all could hide a real loss. The scan now also computes the hash that the state keeps over the IDs of all ordinals. If the two are equal, the log is complete.

What remains: if the log lacks earlier keys, the count is still a lower bound. With k expired cancellations, a gap that starts within the first k retained keys is logged as a loss, which errs toward refusing.
Expected failure: the script with `--trim`.

`KeyLossScenarioTest.expiredCancellationInACompleteLogIsNoLoss` fails without the fix. On processes: `tools/reproductions/run expired-cancellation-causes-false-key-loss`.
