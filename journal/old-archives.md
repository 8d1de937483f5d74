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

## The other commands

`verify`, `list`, `backup read` and a plain `create` need to know about every file, but only its offsets, which merge into one range for each shard. So they stream the names, and keep those that the first kept backup or a later one restores.
`verify` lists a second time, and reads each old file as its name arrives. `backup read` keeps the next 50,000 names of one shard.

The manual's schedule also could not work. At the measured 54 MB/s, a weekly `verify` takes longer than a week after two months at 25,000/s, and the hourly prune failed any that ran for an hour.
It now asks the latest `pruning` file about whatever has vanished, and has `--shard` and `--skip-old-records`. After a prune, a lost old file was also explained as "trimmed before the first backup", beside the problem that reported it.

## A node's seek

A statement reads backward, so each of its archived entries listed the whole shard: up to 850 requests after five years, by calculation.

| Option | Judgement |
| --- | --- |
| Names that start with a padded offset | One request, but two kinds of names for good |
| Interpolate the index from the offset, and refine it with small listings | No state, and a fast first seek. But it must know the generation, and each step reads a whole directory |
| **Keep a sample of the first listing: 1,024 pairs of offset and index** | Built. A seek lists the block between two samples. Anything but a hit lists the whole shard, so the sample can cost time but never an answer |

Among 100,000 files, `ArchiveListingTest` requires a mean of under 2,000 names for a seek outside the oldest 1%. The prefixes of the oldest indexes also select newer ones, so those stay expensive.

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
| 12 minutes at 3,500/s, 2 shards, random keys with `createdAtMillis` | 261, 252, 289 MiB | 90, 89, 93 MiB | No violation. The archive verified, all 3,980,353 records read back, and the restored cluster passed the audit. One shard started a new chain of keys, with 24 MB, and a prune deleted its first |
| 30 minutes at 3,000/s, 2 shards, random keys with `createdAtMillis`; 24 kills of a node | 265, 280, 283 MiB | 92, 90, 89 MiB | No violation. The archive verified, all 8,301,986 records read back, and the restored cluster passed the audit |
| 15 minutes at 2,000/s, as the last, with the first version of [paced reads](archived-reads.md#commits-beside-such-reads) | 241, 247, 248 MiB | 79, 81, 81 MiB | No violation. The archive verified, all 2,901,995 records read back, and the restored cluster passed the audit |

The first run's `bench` repeated keys after their retention, retried the resulting `KEY_EXPIRED` for good, and reported five violations of write availability; the three that it printed were after the load had ended. It now repeats only young keys. The keys of that run stayed below the 64 MiB that start a new chain.

In another run, with `createdAtMillis` at 3,500/s, a restarted node's process was gone after about two minutes, and the script deleted the logs. **The cause is unknown.** The kernel had killed no process for memory. The script now checks every node at each step, and keeps the logs after a failure.
The same build lost no node in 27 further restarts: three of a repeat, five of one with shorter pauses, and 19 of a loop that only killed nodes. Nor did the later builds of the table's other rows; in the last, a subreaper recorded every node's exit code, and each was that of a signal which the script had sent.

`ArchiveAgeScenarioTest` shows that a replacement copies less than twice as many bytes after ten times the archived history.

## Open

- A node's first seek in a shard lists all of its files, and reads fail meanwhile: about 85 s after five years at 150,000/s, if a request takes 100 ms.
- `verify` and `list` hold every kept manifest, and read one at a time.
- After a loss of history, the new generation is listed whole once, which is cheap while it is young.
