# `EmbeddedCluster` acted on an outdated status

A model found it, by an independent test of the clients. `crashLeader` crashed a follower after a transfer, `recoverUnsafely` threw just after a crash, and `awaitReady` returned before recovered nodes voted.

The methods read the last published status, and `awaitReady` looked only at voters. They now wait for a status that was collected after the call began. `awaitReady` also needs every running node of the placement
to be a voter, and a recovery waits until no replica without a majority names a leader. The cost is two status intervals, 100 to 400 ms, per call.

`EmbeddedFaultsTest` fails without the fix. On processes: `tools/reproductions/run embedded-await-ready-ignores-recovering-nodes embedded-recovery-fails-after-crash embedded-crash-leader-crashes-follower`.
