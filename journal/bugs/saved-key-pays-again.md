# A key in a lost-history file counted as new

A model found it in the manual, which admitted it. After `keys reconcile`, the retry of a lost payment was paid again and that of a cancelled one committed, unless the operator had
replayed them. That held even when a `lost-history` file had the key.

Nothing read those files. The leader of a shard that has lost history now fetches their keys from each running node, also after it has opened, and logs a marker for each absent one.
A marked key gets `HISTORY_LOST` until a replay settles it. The shard opens only when every running node has answered. A marker has an ID of its own: as a second entry for the same ID,
it would have let a replay pay twice while the later entry was in a gap.

What remains: a key [without a time](unreplayed-key-pays-again.md) that no running node has in a file counts as new once the shard is open. It cannot be told from a key that was never used.

The cost: such a shard makes two lookups per new key, and each new leader reads the files again until they are moved away. Unanswered requests in a file need a replay too. An unreadable
file, or a running replica that has yet to reach the generation, delays the opening.

`LostKeyImportScenarioTest` fails without the fix. One case of `GenerationScenarioTest` expected such a key to be absent, and now expects its replay to apply.
On processes: `tools/reproductions/run saved-key-pays-again-after-reconcile`.

`tools/reproductions/run unreplayed-key-pays-again-after-restore` shows the case that remains.
