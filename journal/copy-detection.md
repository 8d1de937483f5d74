# Recognizing a copy, and what a restore leaves behind

## Problem

Release 0.3.0 stored the inode number and ctime of one identity file in the WAL. Tests on the in-memory disk showed it
wrong in three ways:

- `chmod` and `chown` change the ctime, so an intact directory counted as a copy.
- `rsync` skips unchanged files. After one boot the fingerprinted file was unchanged, so all four forms of `rsync` rolled the
  directory back with its trust intact.
- `tar` and `cp` leave newer files. A restored log of 100 entries opened with 400, and segments beyond the log hid the entries
  that later took their indexes.

## Options for the evidence

| option | result |
| --- | --- |
| inode number alone | ext4 gave a new file the number of the one just deleted in 100 of 100 tries |
| inode number and birth time of a fixed file | misses `cp -a` and every `rsync`: five of the six tools in `LocalDirectoryTest` |
| a new marker file each second, announced by an intent record | not built: it needs two WAL fsyncs and a free inode each time |
| **one marker file that is renamed each second** | detects all six; one rename, one directory fsync and one WAL record |

The rename needs no intent record: the inode already proves that the file is the original, and the next name follows from the
record. The file is empty, so its modification time equals its birth time. That matters because a JDK before 17.0.11 reports the
former as the creation time, and a JDK upgrade must not look like a copy.

A rename with its fsync took a median of 2.3 ms. A loop of direct 4 KiB writes with fdatasync ran for 4 s, alternately without
and with one rename per second, on a disk that builds were using too. Its p99 was 4.6, 5.9 and 5.5 ms without, and 6.0, 4.4 and
6.0 ms with. That noise hides any difference; a cluster on a quiet disk was not compared.

No file-based design can see a restore to a moment after the last rename. That would need a directory change for each commit.

## Options for newer files

| option | result |
| --- | --- |
| refuse such a directory | simple, but unpacking over a directory is the usual way to restore |
| list every file in the WAL | not built: it cannot select the WAL files themselves, and grows with the history |
| **exclude files of a later boot than the restored identity files** | exact for the backup of a stopped node |

The first version of that rule had three gaps. A segment keeps its file ID when a later boot seals it, so a sealed segment beside its
restored open file is excluded too. A backup's own segments can be ahead of its WAL, so a copied replica cuts them at the replayed
index. And after `rsync --delete`, boots would repeat generations, so the files of two histories would have equal IDs. A boot
without trust therefore takes its generation from the clock.

Excluded files are renamed and not deleted, because starting a node must not destroy records before an operator has decided.

## Read errors

The WAL reader replaced an unreadable page by zeros. After the last valid frame, that looked like a torn write. Now every unreadable
page in which it looks for a frame is damage, also in a spare file: after a boot with damage, no frame names the newest file.

## Seeded bugs

| patch in `simulator/mutants` | failed seeds of 1 to 150 |
| --- | --- |
| `unreadable-wal-tail-is-torn-write` | 8 |
| `leftover-files-used` | 6 |
| `marker-never-renamed` | 8 |

The seeds check the node itself: it restarts untrusted or with everything that it had fsynced, and a restore yields the backup's logs.
A wrong answer to a client would take two more faults at the right moment, which `DiskEvidenceScenarioTest` arranges.

## Backups that are less than a second old

With one rename per second, three real nodes lost a deposit silently: deposit, copy the running nodes, deposit, stop, and `cp -a` the copy
back. The marker had kept its name and inode. A rename after every write would add a directory fsync to each commit. The marker is now also
renamed at both ends of a pause of 20 ms, from a budget of 128 renames that refills at one per second. The same steps then end in `COPIED`,
after a kill too. Under continuous load, a copy from the last second before the stop still leaves no evidence.

## Implementation in 0.5.0

The WAL records the name, inode number and birth time of the marker file. A node renames that file at each start, and about once a
second while it writes. Within a budget of one more per second, it also does so at both ends of a pause of 20 ms.
So a restored WAL names a marker that no longer existed, and the restore either creates it with another inode or leaves
the newer one beside it.
