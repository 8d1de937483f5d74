# A key that 1e01aa45 abandoned only on a follower paid again

A model found this in a review of [the restoration after an upgrade](key-abandoned-before-upgrade-pays-again.md). That release abandoned keys per replica. The first leader with such a run
restored only the keys that its own index lacked, and logged that the shard was restored. A retry at a later leader, which lacked another key, paid again: a balance of 301 for 201.

That leader now logs a `StoreKey` for every unexpired key of its retained entries, with the verdict of its index if it has one. So every replica has them, whatever it abandoned, also after a later trim or copy.
The index already keeps the later entry of a repeated key. An entry that has a `StoreKey` is from after the upgrade, and is not repeated, so an interrupted restoration does not double the work of the next.
A restoration by each node was not built: a trim may precede that node's first term.

The cost, once, and only on a shard whose leader has such a run: a command and an index entry per retained key, while absent keys get `UNAVAILABLE`. A leader change starts it again. In one run with 800,000 keys on three busy processors, that took 62 s, and the index grew from 37 to 74 MB.

`KeyLossScenarioTest.keysThatAnEarlierReleaseAbandonedOnlyOnAFollowerAreRestored` fails without the fix. On processes: `tools/reproductions/run key-abandoned-on-second-replica-pays-again`.

## What remains

These follow from the code, and no script shows them. In each, a follower keeps lacking a key that only it abandoned:

- The key's record was trimmed before the restoration.
- The restoration was that of an `--abandon-before`, at a leader whose own runs showed no earlier abandonment. It stores only what that leader lacks.
