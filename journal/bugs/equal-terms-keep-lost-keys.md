# Equal terms kept the keys of a lost history in service

A model suspected it by reading, and showed it in the simulator; it was not run on processes. After an undetected rollback, two histories used one term. The shard was then recovered from a node that lacked
its keys and records. A node of the first history installed that node's snapshot and kept its own keys, so a lost payment had the verdict committed.

The donor had no digest, and `ConflictResolver` accepted an equal term. Snapshots of format 4 name each term's leader, and already exposed the fork. Earlier ones do not, and an unknown leader passed as the same.
Keys now stay in service only after an equal digest, or if both sides name the same leader process for the term.

The cost: if that term precedes the upgrade, a returning node sets its keys aside although they may be the only copy. They remain in its files.

`ForkedKeysScenarioTest` fails without the fix for format 3.
