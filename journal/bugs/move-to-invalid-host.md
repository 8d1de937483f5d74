# A node move accepted an invalid host

A model found this in an independent test of the operator's tools. `POST /v1/nodes/3/move` accepted a host with a port. `status`, `safe-to-stop` and `unsafe-recover` then printed only "Malformed IPv6 address".

The check of a new host covered additions and replacements, but not moves. And the status client built a node's URI outside its future, so one node failed the whole survey.
A move is now checked too, and a node whose stored host is invalid counts as unreachable. This has no cost.

Test: `InvalidHostTest`. Script: `http-node-move-accepts-invalid-host`.
