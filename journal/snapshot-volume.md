# Snapshots and deletions of large states

**Problem.** In [the national workload](national-run.md), the thread that writes snapshots and keys wrote 200 MB/s on a machine whose log grew by 53 MB/s.
One machine held 3.9 GB of snapshots where 0.9 GB were current, and two that caught up filled their disks.

| Cause | Change | Rejected |
| --- | --- | --- |
| A node with two processors had a third of the [replay limit](restart-cost.md), which was tuned for small states on cold code. It wrote a snapshot of 42 MB for about every 16 MB of log | From 128 to 256 MiB of snapshots on a node, the limit grows back to its full size. By calculation, that is one snapshot per 42 MB of log | Incremental snapshots. Credits go to uniformly random accounts, so every page changes, and a list of changed rows is the log again |
| Deletion was guaranteed twice the rate of the WAL, 36 MB/s on each node. Segments, snapshots and key runs became obsolete at about 85 MB/s. Slow fsyncs or a fetch left deletion only that guarantee | It gets twice the rate of all of the node's writes | No pacing for a file that has waited for some seconds. A large trim would then delete at full speed, which delays the WAL |

The price is a longer restart: such a machine replays about 500 MB instead of 190, as one node with all of its processors would.
