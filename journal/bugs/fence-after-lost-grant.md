# The HTTP fence denied a running session after a recovery

A model found this, by an independent test of the operator's tools. A client had first connected in history that its home shard then lost, and went on committing on
other shards. `POST /v1/clients/ID/fence` answered that it had never had a session.

`SessionRoutes.fenceClient` took epoch 0 as proof. It now does so only if the home shard has lost no history, and otherwise fences with `expectedEpoch=0`. After a
recovery, a mistyped client ID therefore gets an epoch instead of an error.

`LostGrantFenceTest` and `tools/reproductions/run http-fence-denies-session-after-recovery` show it.
