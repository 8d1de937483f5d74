# An empty node joined a foreign cluster

A model found this in the manual, which admitted it. A node on an empty directory adopted the metadata of the first peer that answered, also if only that peer ran on another cluster's directory.

`InstanceSelection` accepts only the instance that more configured peers belong to than all others together. In a tie the node stays empty, and status lists each peer's instance.

The first fix disregarded silent peers after 1 s, because a lost node must join the sole survivor of a recovery. That left the bug whenever only the stray directory answered.
The two cases differ: the survivor has a leader, and a directory without its majority has none. A peer now reports a leader with its answer to an empty node's poll, and silent peers are disregarded only for an instance that has one.
The cost: while half of its peers are silent, an empty node gets no metadata until some shard has a leader. It could not have voted before that anyway.

A foreign instance that has its own majority at the configured addresses is still joined. The empty node then has the same configuration and messages as a wiped member of that instance, which must join.

Test: `InstanceSelectionTest`. Script: `empty-node-joins-only-foreign-peer`.
