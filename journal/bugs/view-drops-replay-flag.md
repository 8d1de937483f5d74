# A view without a session sent no replays

A model suspected it, during an independent test of the Java client. `withReplays().withoutSession()` sent ordinary keyed appends, which a closed shard refuses. No release had it.

The new view did not copy the flag. Now it does, at no cost.

`ReplayViewTest` fails without the fix.
