# The keys on a node that a shard had left counted as new

A model found this in an independent test of the operator's tools. After `unsafe-recover`, `node add` moved a shard off a lost node. That node returned and saved its `lost-history` file,
and a cancelled deposit in that file committed after the opening.

`LostKeyImport` asked only the shard's placement and members, and only a replica could answer. It now asks every registered node, and a node without the replica answers from its files.

The cost: the opening waits for every registered node that is not named with `--lost`, and the leader of a recovered shard polls each running node every 10 s.

`LostKeyImportScenarioTest.keysAreReadOnANodeThatTheShardHasLeft` shows it. On processes: `tools/reproductions/run moved-replica-hides-saved-keys`.
