# The log copy of a recovery

## The problem

`chaos random` on 8 cores [stalled writes](stalls-after-the-redesign.md) for up to 21 s. A temporary trace printed each node's congestion, and each
stalled replica's recovery state, indexes and snapshot position, twice a second. It showed two causes in the copy.

- Seed 9110: a restarted node lacked 116 entries of one shard, and took 3.7 s to copy them. Its donor's replication connection was congested.
  The node repeated each fetch every 100 ms, and the donor answered each repetition with 256 KiB: up to 100 MB/s for 40 shards.
- Seed 9102: two nodes lacked 4 and 7 s of entries when all were killed. A restarted donor holds only the entries after its snapshot in memory,
  so they fetched 22 and 36 snapshots of 2.5 MB at once. 38 of 40 shards had a leader 5.5 s after the last node had loaded.

## The choice

The donor sends the entries for a nonce once. It answers a repetition with a marker on the same connection, so the marker reaches a pending fetch only if
the entries were lost. The earlier trials with backoff only reduced the number of copies. Chunks use the bulk connection, where they delay no acknowledgement.
A chunk that waits for the comparison of digests is kept instead of fetched again.

The donor reads evicted entries from its segments if they are smaller than twice its snapshot and than the shard's share of the log cache.
In a trial with a fixed estimate of 1,300 bytes per entry, the 5.5 s fell to 1.8 s. The two changes were measured only together.

Longest stall in seconds, one run each. The later builds also contain other changes to restarts and failover.

| seed | 9102 | 9107 | 9110 | 9111 | 9115 | 273157385 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 17.4, 11.0 | 2.8 | 13.6, 7.0 | 11.9 | | |
| two trials in which leaders also sent stored entries | 7.7, 9.0 | 7.4, 3.9 | 4.8, 5.0 | 11.3 | 6.1 | 12.3 |
| `2282a96e` | 10.7 | 6.5 | | 11.4 | 10.0 | 12.2 |

The second trial stalled for 0.6, 0.7, 1.7, 3.7, 7.7 and 11.6 s with seeds 9201 to 9206.

## Not kept

The same rule in a leader's `Progress` failed three scenario tests. In one, the leader's entries replaced an acknowledged tail of a lost history, which
the installation of a snapshot saves to a file. A leader also knows no terms of evicted entries, so it would search a conflict with one read per entry.

## What remains

The 5 s are still exceeded. In the traced trial of seed 9102, one shard's stall of 5.4 s consisted of 2.0 s from the start of the processes to the end of loading,
1.6 s of recovery, 0.4 s until its leader served, and about 1.3 s until the first acknowledgement. That last part is not traced.
In seed 9111, loading took up to 3.5 s, 37 leaders were elected in the next second, and packet loss on all links then began. Other shards of that run were not traced.
On `2282a96e`, seed 9102 took 3.9 s to load, 2.7 s more until 39 of 41 shards had leaders, and 2.3 s more until all committed. The two nodes whose traces were read fetched no snapshot.

## The copy from segments was removed

It had the defect of the leader's variant. If both histories used one term, and their holders crashed before they stored the commit index,
a donor's stored entries replaced an acknowledged record without a `lost-history` file. Before a snapshot is installed, `TailResolver` commits
that tail, and the conflict is then reported. The stalls above were measured with the copy, and not again without it.

Entries from memory had the same defect, which [is fixed separately](forked-tails.md).
