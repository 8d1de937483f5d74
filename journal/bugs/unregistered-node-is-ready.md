# A node that the cluster does not list was ready, but served nothing

A model found it, by an independent test of the operator's tools. Before `node add` and after `node remove`, a node answered `/readyz` with 200, and each call through it failed after 1.3 s.

The [fix for copies with a removed node](copy-with-removed-node.md) caused it: peers ignore such a node's forwarded calls. Its `/readyz` now answers 503 with the cause. It stays healthy, because scripts wait for that before they add it.

`ClusterIdentityTest.unregisteredNodeIsNotReady` shows it. On processes: `tools/reproductions/run unregistered-node-is-ready-but-serves-nothing`, also with `--removed`.
