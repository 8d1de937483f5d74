# A repeated fence was refused after any recovery

A model found it in an independent test. An HTTP fence left a shard pending, an unrelated shard was recovered, and the repetition got
`EPOCH_MISMATCH`, although no process had connected. The old process then committed on the pending shard.

`EpochGrants` recognized a retry by the epoch that the command would get now, in the new generation. It now uses the generation of the
current epoch. Only the reply changes, so every entry has its earlier effect on the state. The recovered shard refuses the `Open` of that epoch with
`HISTORY_LOST`; the gateway counts that as confirmed, because no earlier epoch can commit there. A repeated opening likewise gets its first reply.

Tests: `GenerationRulesTest.unaffectedShardKeepsItsSessionsAndGrantsHigherEpochs`, which had asserted the refusal,
`LostGrantFenceTest.fenceThatIsRepeatedAfterARecoveryGetsItsFirstReply` and the script `repeated-fence-is-refused-after-recovery`.
