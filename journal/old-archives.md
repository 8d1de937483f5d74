# An archive that has run for years

**Problem.** A backup's own work was constant, but two things grew for good. The follower, `restore` and `prune` listed all files and held their names: by calculation 35 million names, 11 GB of heap and 35,000 requests after five years at 150,000/s.
And key files were never deleted, so a restore imported every key that had ever expired.

## Names

| Option | Judgement |
| --- | --- |
| Catalog objects with the names of 1,024 files each | The first plan. A listing by prefix still returns the cataloged files, and S3 cannot rename them away. So it needs new names too, and a writer of catalogs beside two followers and a prune |
| A new name with a padded index, and `StartAfter` | Two kinds of names for good, since 0.5.0's directories must open |
| **The leading digits of the present names** | Built, with no change of format |

The prefix `records_3_0_1234` selects the indexes 1,234,000,000 to 1,234,999,999, and those blocks of shorter numbers, each a tenth as large. So it is a range query that costs a ninth more.
`RecordWindows` lists the block of the cut and both neighbors, and multiplies the block's size by ten until they hold what the manifest needs. A missing file thus ends in the whole listing, with the usual report.
The window must also reach past the last file: an interrupted backup may have left merged files beyond it and small ones after those, which would look like a gap.

The count of the records before the window comes from the manifest. A running follower drops names but keeps its ranges of offsets, which have one element for each gap.

`prune --records` needs the oldest files, whose short prefixes also match the newest. It streams all names instead, keeps the lowest 200,000, and starts again if it has deleted most of a shard's.

## Keys

| Option | Judgement |
| --- | --- |
| A prune deletes the files whose keys have all expired | One key without a time keeps its file, and all later ones, since a chain has no holes |
| A prune merges files and drops expired keys | A second implementation of the expiry rule, in a process that has no replicated horizon |
| Copy the keys again into the same chain, and prune by the cheapest path | Two prunes with different listings can each delete what the other relies on |
| **Copy them into a new chain, which the manifest names** | Built. A later backup never names an earlier chain, as with snapshots, so a prune needs no new argument |

An earlier backup must not use a later chain, which lacks keys that its own horizon still protects. That is why the manifest names the chain, and a reader does not choose one.
A chain's ID is the key count at its start, so the size of its first copy is known after a restart. It is renewed when the later files outweigh that copy: each key is uploaded about twice, and the archive holds about three times the live index at most.
Without a key retention, nothing is renewed, and a shard gains one key file for each snapshot. Only a follower renews, one shard in each pass, since merges wait for it.

## Soaks

`benchmarks/archive-soak.sh` on three nodes with 512 MiB heaps, beside SeaweedFS, mostly on three processors of a busy machine. Each shard retains 1 MB of records, and keys for two minutes. Every 75 s, it kills a node and a follower, pauses the store and a follower, and prunes.

| Run | Disk of a node, maximum in each third | Its live heap | Result |
| --- | --- | --- | --- |
| 30 minutes at 2,000/s, 4 shards, UUIDv7 keys | 392, 365, 330 MiB | 86, 84, 84 MiB | The archive verified, all 6,503,626 records read back from offset 0, and the restored cluster passed the audit. `bench` failed, see below |

That `bench` repeated keys after their retention, retried the resulting `KEY_EXPIRED` for good, and reported five violations of write availability; the three that it printed were after the load had ended. It now repeats only young keys. The keys of that run stayed below the 64 MiB that start a new chain.

In a second run, with `createdAtMillis` at 3,500/s, a restarted node's process was gone after about two minutes, and the script deleted the logs. **The cause is unknown.** The script now keeps them after a failure. A repeat of 220 s on the same build lost no node.

`ArchiveAgeScenarioTest` shows that a replacement copies less than twice as many bytes after ten times the archived history.

## Open

- `verify`, `list`, `backup read` and the report of a plain `create` still hold all names.
- A node's seek lists all files of a shard, in constant memory. It knows an offset and no index, so it would need a binary search over the blocks.
- After a loss of history, the new generation is listed whole once, which is cheap while it is young.
