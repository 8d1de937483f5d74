# Partly open: an empty node joined a foreign cluster

A model found this in the manual, which admitted it. A node on an empty directory adopted the metadata of the first peer that answered, also if only that peer ran on another cluster's directory.

`InstanceSelection` now accepts only the instance that more configured peers belong to than all others together. Silent peers count against it for 1 s, which is the cost to a node with half of its peers down.
In a tie the node stays empty, and status lists each peer's instance. Test: `InstanceSelectionTest`.

**Open: only foreign peers answer.** An empty node has nothing but its configuration, which both clusters share. The same inputs occur when a lost node starts beside the sole survivor of a recovery,
where it must join. An instance ID in the configuration would decide it, but does not exist before the first start.
`tools/reproductions/run empty-node-joins-only-foreign-peer` is the expected failure, and its `--control` is the fixed case.
