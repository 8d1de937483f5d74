# Partly open: a delayed fence or opening ended a later session after a recovery

A model suspected it in an independent test, and another reproduced it. A recovery rolled a client's home shard back from epoch 3 to 1. A delayed HTTP fence with
`expectedEpoch=1` then matched again, and ended the session of epoch 3 on the shard that had lost nothing.

The condition was compared only with the home shard. While its epoch predates its last loss of history, `ClientEpochs` now also reads the highest epoch that the
other shards have opened. `GET /v1/clients/ID` reports that one, and a fence or an opening must name it. The nonce of a lost grant is unknown, so its repetition
gets `EPOCH_MISMATCH` too, but first opens that epoch on the pending shards.

The cost is one read on each shard that lost nothing, for at most 500 ms, until the client ID has an epoch of the new generation. New client IDs with that home shard pay it once.

**Still open** if no shard that answers has opened the later epoch. In one run, a process connects while the other shards are down, the recovery discards its grant, and an old
fence arrives. In another, nobody connects, and the same fence is new. Every node has the same state in both, but the first needs 409 and the second 200.
The fenced process gets correct verdicts, and had to connect again for its home shard anyway.

Tests: `LostGrantFenceTest.delayedCallsDoNotFenceAProcessWhoseGrantWasLost` and the script `delayed-fence-ends-session-after-recovery`, whose `--pending-shard` shows the open case.
