# A repeated or delayed save undid a later checkpoint

Models found this, by independent tests of the clients and of recorded histories. After one lost reply, the Java client's retry undid an acknowledged rewind. And a
delayed `PUT` of offset 100 replaced a later one of offset 50, despite its `readIndex`. A trim then deleted the consumer's records.

`RetentionCall` answered `FENCED` by reading a new condition, although its own first attempt might have been applied. And `CheckpointChanges.isStale` let a raise
pass any later raise. Now every later change makes a save with a `readIndex` stale, the leader proposes one change per consumer at a time, and the client never
renews a condition. A stale change succeeds if a linearizable read finds its own offset, so a retry is not refused for its first attempt. When the HTTP gateway's
own retry is refused, it answers 503 and not 409, because the first attempt may have been applied.

That alone would make the concurrent saves of one client refuse each other, so `CheckpointQueues` runs them in call order, and merges waiting raises. The cost:
`setCheckpoint` can fail with `FENCED` when another change of the same checkpoint takes effect during the call, and one consumer gets one change per commit.

`DelayedChangeTest`, `CheckpointChangeTest.staleSaveFails`, `RetentionRoutesTest` and `CheckpointScenarioTest` show it, as do
`tools/reproductions/run checkpoint-retry-undoes-later-change` and `delayed-checkpoint-raise`.
