# Backup and restore

A cluster had no backup. A copy of its data directories needs stopped nodes, the same addresses and `confirm-copy`.

## The cut

For each shard pair, a restore needs `acknowledged at the source <= received at the destination <= sent by the source`. Only the last option was built.

| Option | Judgement |
| --- | --- |
| A backup number in each log, carried by deliveries and receipts | Delays nothing, but adds a field to every delivery and relay, replicated state, and a rule for concurrent backups |
| Computing a cut from the copied logs | Sent counts exist only after apply, so the command would need the user's state machine and all its state |
| Reading the pair counts until they happen to be consistent | Practically never true under load, and never for a stopped pair |
| Leaders hold message commands, and then report an index linearizably | No change to any format or to the commit path, apart from one flag. Credits wait two round trips per backup |

The leader chooses a hold's ID. With an ID from the client, a delayed duplicate could renew the hold under a new leader after messages had passed.
Without the hold, seeds 1 to 100 fail `backup-cut-consistent` six times.

## The generation of a restore

`restore` runs separately on each node, so the nodes cannot derive one generation from their clocks. Making one node the sole voter, as `unsafe-recover`
does, would let a repeated `restore` of that node discard the running cluster's history. So all replicas get the same log and a term that follows from
the backup alone, and the new metadata shard chooses the generation. A repeated `restore` is then as harmless as a repeated `init`.

## Latency at peak

Five nodes, the load generator and the backup shared one idle 32-core machine and its disk. These are single runs from before the WAL pool, and show each
second's p99.9 in ms. Seconds without a backup had a median of about 4.2, and mostly 3 to 8.

| Variant | Rate | Median second | Worst second |
| --- | --- | --- | --- |
| Limited only by `catchUpBytesPerSecond` | 106 MB/s | 12 | 21 |
| `BackupPacer`, under `nice` | 43 MB/s | 7.1 | 16.5 |
| The same, written to tmpfs, first 6 s | 40 MB/s | 5.5 | 11 |
| `BackupPacer`, without `nice` or the optimizing compiler, first 6 s (chosen) | 41 MB/s | 4.8 | 6.8 |

The backup's fsyncs were the first suspect, but the start was as slow on tmpfs. The command's compiler threads were the larger cause. The last row does not
cover a whole backup, and the longer runs had their other slow seconds near the end.

`benchmarks/backup-at-peak.sh --nodes 1` on a slower 8-core machine, where one node serves the whole load and backup, gave a p99.9 of 20, 25 and 9 ms
without a backup, and 82, 36 and 30 ms with one. So a factor of two does not hold there. Pacing is per shard; a limit per node is the next thing to try.

## Speed and memory

| Run | Time | Rate | Resident |
| --- | --- | --- | --- |
| Backup of 925 MB, idle cluster, 32 cores, single run | 3.08 s | 300 MB/s | 147 MB |
| The same with the optimizing compiler | 3.50 s | 264 MB/s | 171 MB |
| Backup of 867 MB, 8 cores | 6.9, 6.1, 5.5 s | 125 to 157 MB/s | 144 MB |
| Restore on one thread, 32 cores, 815 and 925 MB, before the WAL pool | 8.6, 11.8 s | 94, 79 MB/s | 263, 231 MB |
| Restore of 867 MB with a node's storage threads and four shards at once, 8 cores | 9.0, 9.3, 9.4 s | 92 to 96 MB/s | 272 MB |

Times include about 1 s of start-up, and more on the 8-core machine. The two restores never ran on the same machine. In a profile of the second, the segment
writer was busy for 6.3 s (1.9 s decompressing entries to validate and index them, 1.3 s in fsync), the snapshot writer 3.0 s, the WAL 1.8 s and replay 3.0 s.
One thread would take their sum. Reaching 300 MB/s needs several segment writers, or validation and indexing on the restoring threads.

## A fault that the simulator found

A manifest's checksum covered every record file that started at or before the cut. After a trim to the end of a shard, a later backup could add such a
file, and the earlier backup then counted as damaged. The set now holds only files with retained records or with entries to replay.

## Writing a file in one pass

The writer kept no descriptor, so that an abandoned file needed no closing, and it fsynced every 1 MiB to spare a node on the same disk. A mounted bucket
either refuses to reopen an object, or uploads all of it at each close and fsync: 1.8 GB for a file of 35 MB. Now a file is opened once and fsynced once, and the
directory closes and deletes the unfinished ones. The small fsyncs were given up because the trials above had cleared them as the cause of slow commits. No real bucket was tested;
`BackupFileWriterTest` checks the sequence of calls.
