# A node move could stop a running majority

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. A node that was down during `node move` checked the moved node at the old address, and refused it for good.
`node move` also accepted a node that the last majority needed, and could then not be undone.

A node whose connection was not admitted now begins the next one with its metadata. The receiver reads that one message during its address check, and adopts it if it is a later version of its own generation.
`node move` and its HTTP call refuse a healthy voter that a majority needs while another voter has failed. That check takes over a second. `ClusterAdmin.moveNode` has no access to the nodes' status, and does not check.

`UnverifiedPeerTest`, `MembershipChecksTest` and `ClusterIdentityTest` show it. On processes: `tools/reproductions/run missed-move-of-stopped-node node-move-removes-last-majority`.
The first script replaces `missed-node-move-splits-majority`, whose move is now refused.

`tools/reproductions/run java-node-move-removes-last-majority` shows the open case of `ClusterAdmin.moveNode`.
