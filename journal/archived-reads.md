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

`benchmarks/archived-reads.sh` has four HTTP readers, which are `curl` processes on the nodes' processors. These are single runs on a busy machine, and the cells are the medians of each second's p50 and p99.

| Cluster | No reader | Trimmed records | Retained records |
| --- | --- | --- | --- |
| Three nodes on 14 processors, 15,000 transfers/s | 7.3, 21 ms | 22, 67 ms at 48,000 records/s | not measured |
| One node on 3 processors, 3,000 transfers/s | 2.0, 7.6 ms | 6.0, 27 ms at 59,000 records/s | 7.8, 32 ms at 3,900 records/s, on cold code |

**So unlimited readers tripled the commits' latency where processors were scarce**, although a slow store delays no commit. The runs do not separate the readers' own processes and the gateway's JSON from the archive's work.
Trimmed records were read fifteen times as fast as retained ones; nothing paces them. The next step is a run with readers on other processors, and then to charge an archived page to the budget of reads.
