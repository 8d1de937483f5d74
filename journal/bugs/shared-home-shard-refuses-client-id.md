# With hundreds of shards, client IDs were refused far below their quota

A model found this, by an independent test of the clients. With 1,024 shards and a quota of about 1,800 IDs, the third or fourth ID with one home shard got `STATE_FULL`.

`GrowthFilter` multiplied one shard's count by the shard count, although that shard's share was under 2 IDs. If the share is below 256, it now counts the IDs of
all replicas on the node. That costs one lookup per replica for each new client ID. The count is still an estimate on a node that holds only some shards.

`ClientQuotaScenarioTest.smallQuotaAdmitsClientIdsWithOneHomeShard` and `tools/reproductions/run shared-home-shard-refuses-client-id-within-quota` show it.
