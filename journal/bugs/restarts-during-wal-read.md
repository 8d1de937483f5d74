# Holders that were restarted during their WAL read lost a write beside an old disk

Models found both sides, in independent tests. First, a node with a wrong `shards` failed just after its WAL read, a supervisor restarted it, and a bare majority
[waited for each start](slow-wal-read.md). The fix awaited only one start, and then three. With four restarts of both holders of a deposit, beside one old disk,
the deposit resolved as never.

| Rule | Holders restart during their read | A node fails after its read, in a loop | A node fails during its read, in a loop |
| --- | --- | --- | --- |
| Release 1e01aa45: no wait | loses the write, even without a restart | serves | serves |
| Await every start | keeps it | stalls | stalls |
| Await three starts | loses it from the fourth start on | stalls for three starts | stalls for three starts |
| Now | keeps it | serves | stalls |

Every start is awaited again. A node that has read its WAL but cannot load its replicas first answers its peers from that WAL for 2 s, as a loading node does.
Its answer ends the wait, and supplies what an old disk lacks. If no peer gets it in time, they only wait longer.

Cost: such a start reports its error 2 s later.

`WalReadReportTest` and `ServerStartupTest.nodeWithAWrongConfigurationAnswersItsPeersBeforeItFails` failed without the fix. So did `restart-during-wal-read-loses-write --four-restarts`.
`crash-looping-node-blocks-restarted-majority` now has a commit after 1.0 s (one run).

## Open: a node that never finishes its read

Nodes 1 and 2 run, node 3 restarts, node 4 is down, and node 5 is killed during each WAL read.

- Run A: while 1 and 2 were cut off, nodes 3, 4 and 5 committed a write. The disk of node 3 was then rolled back without evidence. Node 5 will finish a read after one minute.
- Run B: there was no such write and no rollback.

For that minute, nodes 1 to 3 have the same disks and messages in both runs. Run B requires a write within 5 s, and run A forbids it. An announcement from a smaller
file than the WAL would need a further fsync before each acknowledgement, and the same two runs exist with a node that fails before it has read that file.

Saved writes rank first, so the majority waits, and logs which node it waits for. Stopping that node ends the wait, after 1.9 s in one run. So does a gap of over 2 s between
two of its reports, which the `RestartSec=2` of the shipped unit causes. It then counts as down, with the risk of any [absent holder](../../docs/known-issues.md).

By the code, a node also gives no answer if it fails while it decodes its stored metadata, or at once with an `Error`. A loop of such starts has the same effect; this was not run.

Expected failure: `crash-looping-node-blocks-restarted-majority --during-wal-read`.
