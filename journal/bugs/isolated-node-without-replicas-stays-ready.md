# Open: a node without replicas stays ready while it is cut off

A model suspected this from the code, and another reproduced it: `tools/reproductions/run isolated-node-without-replicas-stays-ready`. For 10 s, `/readyz` gave no 503, while a read through the node got 503.
A node with replicas became unready after 0.5 s. No answer is wrong, but a load balancer keeps sending calls to that node.

Heartbeats flow only between nodes that share a shard, so this node has no peers, and `HealthMonitor.reachesMajority` counts it as its own majority. Its polls of the metadata are answered only if the version has changed.

It stays open, and no fix was run. The node needs a new signal of liveness. Answers to its polls would come only from the metadata shard's nodes, whose outage must not make it refuse
calls for shards that serve, and nodes of an earlier release would not send them during an upgrade.
