# Partly open: an expired cancellation made `--abandon-before` log a loss although the log was complete

A model found this in an independent test of related fixes: the shard then refused every new key. `KeyAbandonment` counts the keys in the log to see which ordinals it has restored.
A Resolve takes no ordinal if its key has expired by then, and the scan knows only today's horizon, so it counted none that has expired since.

Counting them all could hide a real loss. The scan now also computes the hash that the state keeps over the IDs of all ordinals. If the two are equal, the log is complete.

What remains: if the log lacks earlier keys, the count is still a lower bound. With k expired cancellations, a gap that starts within the first k retained keys is logged as a loss, which errs toward refusing.
Expected failure: the script with `--trim`.

One attempt was rejected: the scan took the horizon from the `ExpireKeys` commands that it had visited, starting at 0. The script with `--trim` then passed, but the count is no lower bound any more.
By the code, a trimmed `ExpireKeys` may have been in flight when the leader proposed a retained Resolve, which then took no ordinal. Counting it would hide the loss of one key, which could pay again.
The intact runs could give the hash of the earlier ordinals, and so prove the count. That was not built.

`KeyLossScenarioTest.expiredCancellationInACompleteLogIsNoLoss` fails without the fix. On processes: `tools/reproductions/run expired-cancellation-causes-false-key-loss`.
