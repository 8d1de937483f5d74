# Holders of lost history halted as diverged

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. A shard had lost history beyond its tolerated faults, and both histories ended in a hash check with the same index and term.
The only two holders of the lost deposits were outvoted, saved no file, and told the operator to wipe them.

Hash votes were matched by index and term, which a shard that has lost history can use twice. They now also carry the checksum of the check's entry, which covers its timestamp. Votes of two histories
no longer meet, so the comparison of the logs decides, and saves the entries. A vote has four more bytes.

`ForkedHashCheckScenarioTest` fails without the fix. On processes: `tools/reproductions/run lost-history-is-reported-as-divergence`.
