# The first credit after an upgrade was disputed

A model found this by an independent test of recovery. Release 0.4.0 had recovered a shard with an orphan, and that pair had been idle since. After the upgrade, a new transfer was debited and its payee was not paid.

A pair was reviewed only when its next message existed. An orphan of 0.4.0 names no request, so the review disputed every message so far, the new one included.

Now a leader reviews each idle pair at the start of its term and after each recovery. That alone would race with the first transfer, so a shard also records at its upgrade which recovery was complete and which pairs had a backlog.
An unidentified orphan of that recovery causes a dispute only if its pair had a backlog then, or its destination has lost history since: such a message may be a replay.

It costs one call per idle pair and term on a once recovered shard, repeated while the destination is down, and 24 bytes or more in a snapshot of format 4.

`OrphanScenarioTest.firstCreditAfterAnUpgradeIsPaidDespiteAnEarlierOrphan` and `idlePairIsReviewedBeforeItsNextCredit` show it, as does `tools/reproductions/run first-credit-after-upgrade-is-disputed`.
