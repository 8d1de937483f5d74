# Init ran again on a majority

A model found this in the manual, which admitted it. The formatted nodes founded a new instance, which answered never for committed requests.

`Enrollment` took a minority's refusal for a stray directory, and its silence for a founder that was not up yet. The metadata leader now commits no instance ID while a listed node runs an instance and refuses it.
That left the bug whenever the remaining members were down. So `init` also stores the listed nodes that it did not format itself (`UnverifiedFounders`). Until an instance exists, such a directory takes no part in the
metadata shard before it has admitted each of them. Every voter checks this, not only the leader, because the leader may be an original founder that had never started.

The cost: the first start of nodes that were formatted separately needs all of them at once, and status names the missing ones. Later starts need a majority, as before. A restore is exempt, because its shards are closed and answer no never.
`init` on every listed node still founds a new cluster: no disk of the old one remains among them. A client that sets `instanceId` detects that.

`ClusterIdentityTest.nodesOfANewClusterRefuseADirectoryOfTheEarlierOne` relied on the bug to found its second cluster. It now founds it beside an empty third node, and asserts the same.

Test: `FoundingScenarioTest`. Script: `repeated-init-answers-never`.
