# The key clock started from a wrong wall clock

A model found both cases, by an independent test of the core. A shard that first saw a new retention while all clocks were a year ahead expired every key with a time, new ones included.
And a leader whose clock had been a year behind at the start of its term expired nothing.

The setting carried no time, so the first leader that saw it used its own wall clock, limited by the one at the start of its term. From format 4 on, the metadata records the timestamp of the entry
that changes the retention from 0, and each shard's clock starts there. For a retention from an earlier release, it starts at the shard's last timestamp before the term.

The cost is one reserved entry in the metadata. A majority of clocks must still be right when the retention is set.

`KeyClockStartScenarioTest` fails without the fix. On processes: `tools/reproductions/run clock-jump-expires-all-keys corrected-clock-disables-key-expiry`.
