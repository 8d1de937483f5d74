# A shard opened before a started lost node was read

A model found this in an independent test of keys and credits.
If `keys reconcile` directly followed the start of the lost nodes, it ignored them, and a cancelled key that they held committed. It showed in 4 of 5 runs.

`LostKeyImport` waited only for nodes that were connected, and so took silence for an empty disk. A shard now opens only when each registered node has answered, or is named
with `--lost`. The list of the recovery is not reused, because those are the nodes that the operator starts again. A named node that runs is still read.

The cost: an opening beside a stopped node needs the option.

`LostKeyImportScenarioTest.openingWaitsForAnUnreachableNodeThatIsNotNamedAsLost` shows it. On processes: `tools/reproductions/run opening-overtakes-started-lost-node`.
