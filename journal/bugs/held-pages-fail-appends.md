# Held pages made appends fail with NO_QUORUM

A model found this in an independent test of the confirmation of results, which caused it. While 3,000 subscriptions replayed one shard of three healthy nodes, committed
appends to the other shards got `NO_QUORUM`.

A leader held every page until its newest results were confirmed, also a page of old records, and it checked the node's limit only before each round of reads.
The pages filled that limit, and further replies were refused.

A page whose entries are all confirmed is now sent at once. Reads pause as soon as the limit is reached, and replies to new writes have a reserve above it.
The reserve can take another `maxUncommittedBytes` of heap. The `endOffset` of such a page is unconfirmed, like that of a shard's description.

`ResultConfirmationScenarioTest` and `subscribers-cause-no-quorum-on-other-shards` show it. No test needs the reserve.
