# Commands for the copy of a local cluster reached its original

A model found this, by an independent test of the operator's tools. `cluster up --dir COPY` exited with 0 while the original held the ports, and a deposit with that
`--dir` went to the original.

`LocalCluster` accepted any answer with its `clusterId`, which a copy shares, as it does the instance ID. Status now names the node's `dataDirectory`. Before it starts
a node, and before every command with `--dir`, `PortOwners` checks each node that has no process: its port must be free, or answer with that node's data directory.
Failing `cluster up` alone would have left the later commands. A node of an earlier release that `cluster up` did not start now needs `--servers`.

`WrongClusterTest.refusesOriginalOnThePortsOfCopiedLocalCluster` and `tools/reproductions/run local-copy-reports-original-as-its-own` show it.
