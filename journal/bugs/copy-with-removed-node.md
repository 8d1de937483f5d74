# A copy with a removed node took over its original

A model found it, by an independent test of the operators' tools. A cluster was copied, and then replaced a node. When the copy started on other ports, the original
adopted the copy's new generation and stopped for good, or answered an old balance.

`PeerAdmission` checked a peer at its registered address, and admitted any peer that had none, so that a new node could reach an outdated one. A sender that the metadata does not list now
delivers only metadata, and only a later version of the receiver's own generation, which no copy can write. A later generation is accepted from a node that the
configuration lists and that answers there, unless this node has seen it removed. Each node stores those IDs.

A new node that an outdated peer does not know first exchanges the metadata with it. A node that has missed a recovery and knows no remaining node needs a current configuration file.

`UnverifiedPeerTest` shows it. On processes: `tools/reproductions/run copy-with-removed-node-takes-over-original`.
