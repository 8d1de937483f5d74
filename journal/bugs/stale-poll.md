# A deposed leader answered a waiting read

A model found it, by an independent test of the operators' tools. A leader that was cut off answered a read with `waitMillis`, with an `endOffset` below acknowledged writes.

`ReadQueue` served polls without a ReadIndex round. A poll that is due now waits for one, as does the refusal of a reader's offset or generation. A transfer of leadership to the leader itself also
answered without a round, and now takes one. The simulator no longer exempts polls from `linearizable-read`.

Each page of a subscription takes one more round trip to a majority. The polls and reads of a shard share their rounds.

`DeposedLeaderScenarioTest` fails without the fix. On processes: `tools/reproductions/run deposed-leader-answers-stale-poll`.
