# A continuous archive in an object store

Records take 600 GB a day on each replica, and users keep them for five years. A backup directory already had the records in the right form, but three things kept it from being an archive:

- It needed renames and a lock, which S3 lacks.
- Each backup listed the directory, opened every file that a restore reads, and walked all files several times. `create` then read every manifest.
- Nothing could be deleted, because a missing manifest or file counts as damage.

A backup every 2 s on 40 shards makes 1.7 million files a day. So the design had to bound the number of files, as well as the work of one backup.

## Two writers without a lock

| Option | Judgement |
| --- | --- |
| A lease object | Needs clocks, and a paused holder's upload can still arrive after its successor's |
| Manifests list their files, and all others are garbage | Sound, but every reader needs a catalog or a tree of them, beside the listing that older directories need. An interrupted first backup could not resume |
| One object per backup with all shards' records | A twentieth of the requests, and atomic. But a shard's records are spread over objects that must be split again, and every reader gets a second path |
| **Files may overlap, and only the manifest is exclusive** | Built. A file holds only committed entries of one generation, so any two agree. A late or foreign upload is then harmless by construction |

The manifest is created with `If-None-Match: *`, so its name could no longer hold its size and checksum. What followed from the overlap:

- A manifest in S3, or a follower's, has no checksum of its files' names, since a later file may replace them. Coverage by index and offset is checked instead.
- Key files form chains by their end ordinal, and a reader walks back from the end. Every writer starts at some end, so any choice leads to 0.
- A lost reply makes the SDK's retry fail with 412, so the writer compares the stored bytes with its own. The first run of two simulated followers then had both win: they took the same cut in the same millisecond. A manifest now has a random writer ID.
- A conditional write succeeds for a number that was pruned. So a writer then looks for a newer `pruning` file, whose numbers are consecutive and never deleted: one request.
- A plain `create` deletes a kept checkpoint when it ends. A flag in the manifest would miss a follower that started meanwhile, so the follower writes a marker first, which the plain backup reads between its read of the checkpoint and the deletion.

## The number of files

| Option | Judgement |
| --- | --- |
| Upload the growing last file again in each backup | Quadratic in bytes |
| A subdirectory for each 1,024 backups | Bounds listings, but a restore still fetches a million small objects for each retained day |
| **Small `tail` files, merged by reading them back** | Built. Each byte is uploaded twice, and its checksum is checked once more. 6,800 to 19,000 files a day remain, by calculation |

A listing is not atomic, so a reader lists in the order of dependence, and tail files before merged ones. If a tail file is gone when it reads it, it looks for the merged file.

Merges and new snapshots run beside the backups, so a large state does not age the archive. A plain backup copies a snapshot when the later entries are as large. That would double a follower's bytes, so it waits for four times as many, and at least 64 MiB.

## Pruning

The first design took the age of records from the first kept manifest. With `--keep 6h` every hour, a later `--keep 1827d --records` would then have deleted everything trimmed more than six hours ago. It now reads the entries' timestamps, by binary search over the files. That mistake is a seeded bug.

The search ends at the last file that starts before the time limit, and the first version stepped back one file if that one ended after it. With two writers, the file before it can overlap and end after it too,
so a prune gave up a young record. A random seed found that, after about 1,400 others had passed. It now steps back until a file ends in time.

A manifest names the first backup with the same generations. Reads and prunes thus find the boundaries of generations without reading every manifest.

## S3

An upload needs its key first, and a file's name has its checksum, so each object is collected in a temporary file. `Content-MD5` is computed while the bytes are appended, and so covers that file too.
It was preferred to the SDK's trailing CRC, which is computed later and which fewer stores accept. Reads are ranges of 8 MiB, so a slow consumer holds no connection, and the SDK can retry each.

SeaweedFS 4.18 let exactly one of eight concurrent conditional writes succeed, in each of 60 rounds, and refused a wrong `Content-MD5`. It answers some losers only after 2 s.
Under `strace`, with telemetry off, it bound and connected only to loopback addresses and local sockets. AWS itself was not tested.

## Measurements

`benchmarks/archive-age.sh`, with 40 shards at 150,000 transfers/s and SeaweedFS on the same machine. These are single runs on 11 processors of a machine that other builds kept busy, and the cluster was saturated.
The age is that of the newest archived record, just before the next backup completes.

| Variant | Cut to checkpoint, median | Age, median | Age, maximum |
| --- | --- | --- | --- |
| Three nodes, without the optimizing compiler, as `backup` ran before; includes funding 12 million accounts | 2.4 s | 5.8 s | 17.4 s |
| One node, 1 million accounts, with that compiler | 1.65 s | 3.6 s | 3.9 s |
| The same, with 20 shards at once instead of 8, and four fewer sequential round trips | 1.68 s | 3.6 s | 4.1 s |

The first two rows differ in more than the compiler, so its gain is not isolated. The last change gained nothing here. It is kept for a store whose uploads take tens of milliseconds, which was not measured.
The pacing then charged a whole chunk for each fetch. With the returned bytes charged instead, three nodes on 14 processors, following into a directory, had 0.87 s, 2.9 s and 3.3 s in one run.
That run differs in its store and its processors too, so the gain is not isolated. The follower used about 0.8 processors and 240 MiB.
At 15,000/s, a restore of 503 MB from the store took 15.5 s on three processors. A verification of 2.2 GB took 41 s without the optimizing compiler, on one thread.

`benchmarks/archive-soak.sh 4000 330` on three nodes and two shards killed or paused a node, one of two followers or the store every 6 to 20 s, and pruned. A node's directory stayed between 195 and 306 MiB from 90 s on.
The archive verified, all 2,182,637 records read back through the nodes from offset 0, and a restored cluster passed the audit. That run had no key retention; [later ones](old-archives.md#soaks) had.

## Open

- Each cut adds a line for each shard to the audit logs: about 230 MB a day for 40 shards, by calculation.
- The role `consumer` gets one cut in 7.5 s, because a hold is charged at least 125 ms, however soon it ends.
- `verify`, `list` and a restore's small files are read one request at a time. The follower has no metrics.
