# Open: a shard opens before a started lost node is read

A model found this in an independent test of keys and credits.
If `keys reconcile` directly follows the start of the lost nodes, it ignores them, and a cancelled key that they hold commits. It showed in 4 of 5 runs.

`LostKeyImport` waits only for nodes that are connected. The manual now waits for them, which is no fix. Not tried yet: refuse the opening until each absent node answers or is named as lost.

Expected failure: `opening-overtakes-started-lost-node`.
