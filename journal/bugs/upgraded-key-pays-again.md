# Partly open: a key of release 0.4.0 paid again after the upgrade

A model found three ways, by independent tests of cases that other tests, the manual and a review of the code suggested.

In a generation that 0.4.0 began and nobody reconciled, a key dated after its start counted as new. A lost key from a clock that was 55 s ahead paid again. No key is exempt now.
`--abandon-before` also marked such a generation as reconciled, because it shared `ReconcileKeys`. It is now a command of its own.

A UUID that 0.4.0 stored in mixed case was found only in that spelling. The index has only digests, and a UUID with 12 letters has 4,096 spellings, so they cannot all be searched. The records have
the text. The leader now reads them once and logs each such verdict under the lower case. Until it has finished, absent UUIDs and ULIDs get `UNAVAILABLE`, and trims wait.

What remains: a mixed-case key whose record is deleted, or that only a Resolve settled, left no text behind. It is found only as spelled.
A prototype hashed every spelling of 1,000 UUIDs: 15,140 on average and 524,288 at most, which took 2.7 ms per key on a busy machine, before any lookup. Every new UUIDv4 would cost that for good.
Refusing absent UUIDs instead would stop every upgraded shard that has trimmed a key, and the bug would return with the end of that refusal.

The cost: on a shard with keys from 0.4.0, new UUIDs and ULIDs wait once for a read of its log. That time was not measured for a large log. An unreconciled shard refuses all new keys.

`MixedCaseKeyScenarioTest` and `ClosedShardScenarioTest.unreconciledLossOfAnEarlierReleaseRefusesAbsentKeysOfAnyTime` fail without the fixes. The latter replaces a test of the exemption.
On processes: `tools/reproductions/run unreconciled-generation-pays-again-after-upgrade abandon-before-opens-unreconciled-shard upgrade-mixed-case-key`.

`tools/reproductions/run trimmed-mixed-case-key-pays-again` shows the remaining case of a trimmed record.
