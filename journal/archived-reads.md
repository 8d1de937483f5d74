# Reading trimmed records from the archive

With an [archive](continuous-archive.md), a short retention bounds the disks, but a reader that was behind got `OFFSET_TRIMMED`, and had to switch to `backup read`.

## Where the read continues

| Option | Judgement |
| --- | --- |
| In the Java client, and in the HTTP gateway | Two implementations, the SDK in the client, and every reader needs the bucket's credentials, which bypasses the roles |
| In the leader's `RecordReader` | A slow store would hold the leader's page reads, and a forwarded call times out |
| **On the node that received the call, after the leader's refusal** | Built. Authorization, the linearizable check of the reader's position and the page limits have all run. `replica/` is unchanged, and old clients gain it too. It costs one more round trip, for the end offset |

## Which generation

Recoveries and restores reuse offsets. `backup read` follows the manifests to learn what survived, but a node would have to read and refresh that chain, and a prune shortens it.
The shard already knows each earlier generation's surviving offset, and tells any reader. So the node takes the file of the latest generation that has the offset, and if that is not the current one, asks the shard as a reader of that generation would.
No manifest is read. A trimmed record was covered by a checkpoint of some generation in the shard's history, so a file of such a generation has it.

The source of a restore may start generations later, under numbers that the restored cluster uses too. So a restore stores the source's instance ID and last generation in the metadata, and later restores carry those on.

## Finding a file

Names have unpadded numbers, so a listing is not in the order of offsets. Keeping all names would grow the heap by about 6 MB a day at 150,000/s, by calculation. A node instead streams one shard's listing,
and keeps the 512 files from the requested offset on. Memory is constant, but that takes one request for each 1,000 files of the shard: 60 to 170 for each archived year. [Later seeks](old-archives.md#a-nodes-seek) use a sample of that listing.

The follower, `restore` and `prune` know an index, and so [list only a window](old-archives.md).

## Trims

The checkpoint alone protects records only while it exists. So a node with an archive reads it before each trim, refuses without it, and limits the trim to the offset that it has read. A deletion between that read and the apply is then harmless, and no apply rule or format changed.

## Commits beside such reads

**Problem.** Nothing paced these reads. With four `curl` readers on the nodes' processors, the commits' p50 and p99 rose from 7.3 and 21 ms to 22 and 67 on three nodes, and from 2.0 and 7.6 to 6.0 and 27 on one.
That benchmark ran each phase once, and did not separate the readers' own processes from the node's work.

`benchmarks/archived-reads.py` replaced it. Its readers keep their connections, its phases alternate, and it reports the node's threads. On a busy machine at 5,000 transfers/s, four readers got 297,000 records/s,
and the node used 1.02 processors instead of 0.43. The HTTP threads took 0.35 of that to render JSON, and the collector 0.14. **The event loop had no more to do**, so the commits waited for a processor.

| Option | Judgement |
| --- | --- |
| Charge the budget of reads | The first plan. That budget follows the loop's queue, which stays short |
| A fixed rate | A subscriber of a faster shard would never leave the archive |
| Delay each page by its reader's share of the rate | Built first. Readers whose delays end together do not count each other, and one of four got 32% too much in the unit test |
| **Delay each page behind those that wait, and exempt twice the shard's growth** | Kept, in `ArchivePacer`. It needs no clock |

A delayed read holds its part of the budget of reads, so a page is cut to 10 ms of the rate. The first version charged only bytes. It let 125,000 small records/s through, at 0.18 to 0.20 processors, so a record now counts as at least 256 bytes.

Commit `bf886e1c` ran six clusters side by side on a virtual machine with 32 cores, three of them with the limit at its maximum. Each had one node, and its data in tmpfs. The cells are the ranges of three runs.

```sh
TMPDIR=/dev/shm READER_PROCESSORS=4 taskset -c 0-3 benchmarks/archived-reads.py 10000 --nodes 1 --shards 8 --heap 1200
```

| Limit | Readers | Thousand records/s | The node's processors | Commits' p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| none | none | | 1.10-1.15 | 2.4-2.7 | 11-13 |
| none | trimmed | 643-661 | 2.14-2.21 | 1.7-2.6 | 10-17 |
| none | retained | 126-198 | 1.78-1.91 | 0.60-0.61 | 5.1-6.4 |
| default | none | | 1.07-1.09 | 0.69-0.77 | 6.0-9.7 |
| default | trimmed | 49-50 | **1.14-1.15** | 1.5-2.6 | 14-16 |
| default | retained | 147-196 | 1.78-1.89 | 0.59-0.62 | 6.0-6.5 |

**The readers now cost 0.06 processors instead of 1.05. That they leave the commits' latency unchanged is not shown**: beside paced readers, p50 was two to three times that without any, in all three runs.
But the first row is as slow with no reader at all, and the retained readers, which take twelve times the processor time, had the fastest commits. So something else moves the latency by as much.
The host withheld 218 s of processor time in these 99 s, and all clusters ran their phases at about the same times; whether that explains it is unknown. An earlier attempt with three nodes at 25,000/s lost 2,700 s to the host, and had a p50 of 100 to 200 ms in every phase.

## Open

- Repeat that measurement with one cluster at a time on a quiet machine, and with the phases in random order.
- Readers of retained records over HTTP have no such limit.
