# Disks of different sizes

## Problem

Only a leader checked its free space, and a full node passed its shards on. So all leaders moved to the node with the largest
disk, whose entries used up the reserves of the others. Then no majority could store a Resolve, a trim or a setting.

## Options

| option | result |
| --- | --- |
| keep leaders on full nodes | one full node stops its shards, and a leader with space still fills the others |
| refuse records while any member is full | one full disk stops all writes, although a minority may fail |
| **refuse records unless the live voters with space form a majority** | a majority keeps its reserve, whichever node leads |

The first two were rejected by reasoning. The third needs one bit in a heartbeat field that 0.3.0 already carries, and no change
to the choice of leaders. Its cost: a full minority keeps taking entries until it has no space at all, and then counts as failed.

## A trim that freed nothing

Compaction deletes whole segments below the snapshot. With 40 shards and a few hundred MiB, each shard has one segment, and no
snapshot becomes due while appends are refused. So low space now triggers a snapshot, and then a copy of the first segment without its
trimmed entries. Copies run one at a time, because 40 at once could exceed the reserve.

On five real nodes, four of them on 800 MiB volumes, 16 MB/s stopped with 487 MiB free on each of the four. Resolve and `config set`
worked, and a retention of 1 MiB per shard brought them above the reserve of 512 MiB in about 15 s. That run also showed a bug
that the simulator had tolerated: the source of a copy stayed in the list of segments, and was later reported as missing.

## The client

The Java client retried `DISK_FULL` until its deadline and then returned never, with no cause. Failing at once would fail requests
during the milliseconds in which a full leader passes its shards on. So it still retries, and reports `DISK_FULL` in place of that never.
