# A node move could stop a running majority

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. A node that was down during `node move` checked the moved node at the old address, and refused it for good.
`node move` also accepted a node that the last majority needed, and could then not be undone.

A node whose connection was not admitted now begins the next one with its metadata. The receiver reads that one message during its address check, and adopts it if it is a later version of its own generation.
The server refuses to move a healthy voter that a majority needs while another voter has failed (`ChangeGuard`). The first fix checked in the command and the HTTP route, and so missed `ClusterAdmin.moveNode`.
The check takes over a second, during which a Java client's attempts get `UNAVAILABLE`.

A moved node that had not restarted kept its leaders through its open connections. A peer that restarted refused it, and had no leader for the test's 60 s. The moved node also counted as healthy for a second move.
It is now `degraded` until it restarts, and status says so.

`UnverifiedPeerTest`, `MembershipChecksTest` and `ClusterIdentityTest` show it. On processes: `tools/reproductions/run missed-move-of-stopped-node node-move-removes-last-majority`.
The first script replaces `missed-node-move-splits-majority`, whose move is now refused.

`AdministrationTest` and `java-node-move-removes-last-majority` cover `ClusterAdmin.moveNode`.
