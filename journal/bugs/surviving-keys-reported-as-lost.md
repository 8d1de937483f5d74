# A returning node reported surviving keys as lost, and their replays paid again

A model found it, by an independent test of the operator's procedures. The survivor of `unsafe-recover` had a snapshot without its records and keys. An intact node returned, saved its whole log
as lost history and supplied nothing. After `--abandon-before`, each surviving key asked for a replay, which paid again: a balance of 3006 for 3000.

| Cause | Fix |
| --- | --- |
| `LogComparison` took an entry that the leader does not store for a conflict, and its doubling step jumped over the matching ones | A leader that lacks or has abandoned data sends its committed terms. The search starts at the last index with equal terms. Digests decide there if both exist, and the terms otherwise |
| The reset set intact key runs aside | `PrefixDonor` subtracts the keys of the lost entries from the count, and serves those below. The reset waits until the leader has fetched them |
| Every absent key in a `lost-history` file got a replay marker | If its entry's term and index are committed, the marker needs an index without gaps or abandoned keys |

The cost: one more message per comparison, and a later reset. With such a file, a shard that lacks keys opens only after they are abandoned.

A node that had trimmed some of its lost entries could not subtract their keys, and donated none. A model predicted that from the code, and reproduced it in the simulator;
on processes, a trim of 8 MB left the entries stored. Such a node now asks the leader with `CountKeys` for the key count at the last index with equal terms.
`returningNodeSuppliesSurvivingKeysAfterItTrimmedItsLostEntries` fails without that.

What remains: a node donates no keys if it returns after the abandonment. If it has trimmed lost entries, it also donates none if its index has abandoned keys, or if the leader no longer stores its own entries after that index.
Those keys are then [abandoned](abandoned-key-pays-again.md).

The other five cases of `SharedPrefixScenarioTest` fail without the fixes. On processes: `tools/reproductions/run surviving-keys-reported-as-lost-pay-again`, whose script also takes `--after-trim`.
