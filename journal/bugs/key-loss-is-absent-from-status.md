# Status did not report an unaccepted loss of keys

A model found this in an independent test of related fixes. A shard refused every new key for good while its nodes were healthy, because only `KeyLossFilter` read the losses.

Each node with a replica of the shard now reports the loss, from abandoned keys or skipped orphans, with the command that accepts it. It is unhealthy until then, but stays ready, and changes of membership proceed.

`KeyLossScenarioTest.lookupAndStatusReportTheLossUntilItIsAccepted` checks it. On processes: `tools/reproductions/run key-loss-is-absent-from-status`.
