# A restart just after a replica's removal reported lost history

**Found by** a model, with seeds 19486 and 47915 of the simulator's default mix. No release had it.

**How it showed.** A node with a damaged WAL deleted a replica that a complete majority had replaced, and lost power 200 ms later. It then reported a `lost-history` file, although nothing was lost.

**Cause.** The entries that it had set aside were deleted up to 500 ms after the replica, and only memory recorded that the removal made them redundant.

**Fix.** A replica's files that are set aside are deleted before its removal becomes durable, which costs a listing and a directory fsync on a node that has such files.
A damaged WAL file belongs to several replicas, so a restart in those 500 ms still preserves it.

**Test.** `PreservedFilesTest.restartJustAfterRemovalReportsNoLostHistory` and `removalDeletesFilesThatWereJustSetAside`, which fail without the fix.

## A replica that the WAL had forgotten

Seed 34578 made the same false report after three restarts with read errors, which left the node with no trace of a replica but its entries that were set aside.
After a start with a damaged WAL, such files now wait 60 s for the node to create their replica again, which delays a true report by as much.
Seed 202824 then restarted such a node once more, before it had created the replica. That boot found an intact WAL, and did not wait. Every boot now waits, for the files that were set aside by its start.
`PreservedFilesTest.entriesAwaitTheReplicaThatALostWalHasForgotten` fails without that.
