# Lagging followers gave up a record at the upgrade

A model found it, by an independent test of cases that other tests, the manual or bug reports of other systems suggested. Under 0.4.0, two followers stored a record and crashed before they learned of its commit. Two others had a gap there.
After the upgrade and the loss of the leader's disk, the record was only in two `lost-history` files. The simulator had met this, and had been changed to accept it.

A snapshot of 0.4.0 does not tell which earlier entries committed. `TailResolver` asked only the donor, and gave up if that had a gap. It now asks every member. If the entry lies in a gap of all that have committed it, this replica
must be the rest of the majority that stored it. It applies its entries to a copy of its state, and commits them if their records end where the gap does. That comparison guards against entries which 0.4.0 had lost on every voter; it is no proof in that case.

While a member that may hold the entry is down, the replica keeps its tail and installs no snapshot, even if the majority needs it. The copy of the state is made on the event loop. Both apply only to tails from before format 3.
An entry that the peers have trimmed stays undecidable, and still goes to a file; its keys survive if any voter has them.

The three cases of `UpgradedTailScenarioTest` fail without the fix. With the simulator's exception removed, the 800 upgrade seeds through 4,000 passed. On processes: `tools/reproductions/run upgrade-with-lagging-followers-loses-record`.
