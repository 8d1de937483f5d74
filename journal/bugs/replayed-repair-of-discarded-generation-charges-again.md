# The replay of a `repair:` debit charged again after a restore had undone its orphan

A model found this in an independent test of related fixes. The operator replayed every answered request: the transfer committed, and so did its missing debit.

**Cause.** `OrphanFilter.findCorrectionRefusal` checked only keys that are a credit's request ID.

**Fix.** The replay of an absent key gets `INVALID_REQUEST` if it starts with `repair:` and an earlier generation of the shard.
The repair of a lost orphan has [a check of its own](third-recovery-revives-repaired-orphan.md).

**Cost.** A correction that is still due must be sent under the current prefix.

**Tests.** `OrphanScenarioTest.replayOfACorrectionOfAnEarlierGenerationIsRefused` and `replayed-repair-of-discarded-generation-charges-again`.
