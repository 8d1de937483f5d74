# A replaced node deleted the only copy of lost history

A model found this in an independent test of the operator's tools. A lost node was replaced after `unsafe-recover`, and later started with its old disk.
It deleted its replica with 20 acknowledged deposits, and saved no file.

`MembershipReconciler.deleteIfRemoved` assumed that a complete majority has this replica's history. A removed replica now first compares its last committed entry with the
leader's, as the receiver of a snapshot does. On a conflict it writes a `lost-history` file and preserves its other files. That costs one round trip per removal.
A node that is no longer in the metadata gets no answer, so it keeps its whole replica; this is the result in the script.

The same method kept a removed replica until the shard's commit index reached the index of that replica's membership, which may lie in a lost or fenced tail.
A leader with a later term than the replica's last entry now suffices.

Test: `UnplacedReplicaScenarioTest.replacedNodeSavesTheEntriesThatAGenerationLost`, whose second case has such an index.
Script: `tools/reproductions/run replaced-node-deletes-lost-history`.
