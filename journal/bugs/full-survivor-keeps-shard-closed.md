# Open: a full, lagging survivor keeps a recovered shard closed

A model found this, by an independent test of the operator's tools. One of five nodes was full and 54 MB behind, and three others were lost. `keys reconcile` waited
for that node's `lost-history` files, although it had lost nothing. Nothing is lost or answered wrongly. `unsafe-recover` no longer waits for such a node.

`LostKeyDonor` does not answer until its replica has applied the generation, because its log may hold lost keys, and a full node gets no entries.

An attempt let it answer once a leader of the generation had matched its last entry. That passed a simulator scenario, but not the script: `Progress` sends a full
follower no probe at an evicted index, so its log is never matched. The attempt was not kept. A fix also needs that probe, which changes replication to every full follower.

`tools/reproductions/run full-survivor-keeps-recovered-shard-closed` shows it.
