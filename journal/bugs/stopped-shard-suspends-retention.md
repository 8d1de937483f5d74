# One stopped shard suspended all retention

A model found this by an independent test of recovery. In a restored and opened cluster, one shard was down. Another, whose leader had restarted, grew to 20 times `retentionBytes`.

Retention waits while any shard is closed. Only that shard could say that it had opened, and nodes kept the answer in memory. Now its leader records the opening in the metadata, which retention already reads before each trim.
A report once per second was tried first, and the script still failed, because it stops the shard right after the opening. So `keys reconcile` now answers after the first attempt.

It costs one metadata version per opened shard, with which a concurrent change of the metadata can conflict. If that attempt fails and the shard stops before the next, retention waits until it returns.

`OrphanScenarioTest.retentionContinuesWhileAnOpenedShardIsDown` shows it, as does `tools/reproductions/run stopped-shard-suspends-all-retention`.
