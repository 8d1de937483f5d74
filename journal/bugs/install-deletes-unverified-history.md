# A snapshot of format 2 replaced lost history without a file

**Found by** a model, with the simulator's new check that every deletion leaves a copy of each acknowledged record and key. It failed an existing scenario on its first run.
It was not reproduced with real processes.

**Symptom.** A shard in replicated format 2 is recovered from a node that lacks an acknowledged record or cancellation, and then trims past it. The nodes that held it return,
install a snapshot, and delete their copies. No node saves a file.

**Cause.** A returning replica recognizes lost history by the donor's digest or by the snapshot's table of terms. The trim had removed the former, and the table began after the replica's last term.
`SnapshotReceiver` took the lack of a conflict for a match: the later generation's trim offset deleted the records, and the keys were set aside under that generation, whose completeness made them redundant.

**Fix.** Without either kind of evidence, the replica compares its end offset with the offset that survived the loss. If it has more records, it takes the usual path of a conflict, and saves a `lost-history` file.
Otherwise only fences can be lost, so it preserves its key runs.

**Cost.** In that situation, a replica that merely lagged leaves `preserved_keys_` files, which status reports until an operator moves them.

**Test.** `GenerationScenarioTest.snapshotOfFormat2LeavesTheRecordsAndFencesOfALostHistoryInFiles`. Both cases fail without the fix.
