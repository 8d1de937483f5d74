# The key clock started from a wrong wall clock

A model found both cases, by an independent test of the core. A shard that first saw a new retention while all clocks were a year ahead expired every key with a time, new ones included.
And a leader whose clock had been a year behind at the start of its term expired nothing.

The setting carried no time, so the first leader that saw it used its own wall clock, limited by the one at the start of its term. From format 4 on, the metadata records the timestamp of the entry
that changes the retention from 0, and each shard's clock starts there. For a retention from an earlier release, it starts at the shard's last timestamp before the term.

The cost is one reserved entry in the metadata. A majority of clocks must still be right when the retention is set.

`KeyClockStartScenarioTest` fails without the fix. On processes: `tools/reproductions/run clock-jump-expires-all-keys corrected-clock-disables-key-expiry`.

## An earlier jump moved the start

A model suspected this from the code, and another reproduced it. The metadata shard had logged one change while all clocks were a year ahead. They were corrected, and the retention was set.
During a second jump, two of six shards then expired every key with a time, for good.

A shard's timestamps never decrease, so the entry's timestamp was still a year ahead. Now the leader logs a change of the retention as a `TimedChange`, with the voters' current time, and the clock starts at the earlier of the two.
The machine compares a retry without that time. Entries without it replay as before. The cost is 9 bytes in that entry, and `UNAVAILABLE` from a leader that has yet to hear a majority's clocks.

`KeyClockStartScenarioTest.earlierJumpDoesNotAdvanceTheStartOfTheClock` and `clock-jump-expires-all-keys --earlier-jump` fail without the fix.

The other readers of a logged timestamp were only read, not run:

| Reader | With a timestamp that is ahead |
| --- | --- |
| The time of a recovery, and of its key losses | Unaffected: `OrphanSearch` logs the voters' current time |
| `KeyTimeBound` | It logs no bound for keys up to that timestamp. The time of an abandonment is at least that timestamp, so it covers them |
| The time of an abandonment | It is ahead too, so new UUIDv7s and ULIDs get `HISTORY_LOST` until the true time reaches it. The wall clock would be unsafe: the same log and clocks arise if the timestamp was right and the clocks are now behind, and then those keys may have been abandoned |
| The start for a retention that an earlier release set | It is the shard's own timestamp, as no better time was logged. Only a shard whose clock never started is exposed, and only to a second jump |
| The age of an undelivered message | `PairSender` reports at least the time without progress, and `Outbox` still spills by size |
