# Partly open: init ran again on a majority

A model found this in the manual, which admitted it. The formatted nodes founded a new instance, which answered never for committed requests, even while a remaining member ran and refused them.

`Enrollment` took a minority's refusal for a stray directory. The metadata leader now commits no instance ID while any listed node runs an instance with the same founding settings and refuses it,
so no data shard serves. The cost is that a really new cluster waits until such a stray node is stopped; status names it. `IdentityScenarioTest` and `ClusterIdentityTest` now require that wait too.
Test: `FoundingScenarioTest`.

**Open: no remaining member is reachable.** The formatted nodes then have the same disks, configuration and messages as at the cluster's first start with a minority down, which must serve.
Requiring all founders would leave the case of `init` on all nodes, and would stop a restore from starting with a majority. Only state outside those nodes can tell, and a client that sets `instanceId` has it.
`tools/reproductions/run repeated-init-answers-never` is the expected failure, and its `--control` is the fixed case.
