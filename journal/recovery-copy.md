# The log copy of a recovery

## The problem

`chaos random` on 8 cores [stalled writes](stalls-after-the-redesign.md) for up to 21 s. A temporary trace printed each node's congestion, and each
stalled replica's recovery state, indexes and snapshot position, twice a second. It showed two causes in the copy.

- Seed 9110: a restarted node lacked 116 entries of one shard, and took 3.7 s to copy them. Its donor's replication connection was congested.
  The node repeated each fetch every 100 ms, and the donor answered each repetition with 256 KiB: up to 100 MB/s for 40 shards.
- Seed 9102: two nodes lacked 4 and 7 s of entries when all were killed. A restarted donor holds only the entries after its snapshot in memory,
  so they fetched 22 and 36 snapshots of 2.5 MB at once. 38 of 40 shards had a leader 5.5 s after the last node had loaded.

A leader had the second problem too. In `chaos old-disk`, a voter that was 1 to 8 entries behind a restarted leader's snapshot waited over 3 s for all of it, while the majority needed it.

## The choice

A recovering replica sends each fetch once, and then only probes its donor, as the receiver of a [chunk transfer](chunk-transfer.md) does. The empty answer follows
the entries on the bulk connection, so it reaches a pending fetch only if they were lost. A chunk that waits for a comparison of digests is kept instead of fetched again.

Leaders and donors send evicted entries from their segments by one rule, `isLogCheaperThanSnapshot`: the entries are smaller than one chunk, or than both twice the snapshot
and the shard's share of the log cache. The share bounds the memory of a recovering replica, which cannot apply what it copies until it has a leader.
A leader whose state is disputed uses the same path without the limit. It finds the end of a follower's stale tail in its table of committed terms, with one probe.
`NeededReplicaScenarioTest` checks that no snapshot is installed in these cases.

## Trials

Backoff of the repeated fetches only reduced the number of copies. In the first version that worked, the donor remembered each peer's last nonce and answered a repetition with a marker.
With that and a fixed estimate of 1,300 bytes per stored entry, the 5.5 s fell to 1.8 s. The two changes were measured only together.

Longest stall in seconds, one run each. The later builds also contain other changes to restarts and failover.

| seed | 9102 | 9107 | 9110 | 9111 | 9115 | 273157385 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 17.4, 11.0 | 2.8 | 13.6, 7.0 | 11.9 | | |
| two trials in which leaders also sent stored entries | 7.7, 9.0 | 7.4, 3.9 | 4.8, 5.0 | 11.3 | 6.1 | 12.3 |
| `2282a96e` | 10.7 | 6.5 | | 11.4 | 10.0 | 12.2 |

The second trial stalled for 0.6, 0.7, 1.7, 3.7, 7.7 and 11.6 s with seeds 9201 to 9206.

The stored entries were then removed, from leaders (`c0e786ed`) and from donors (`78392302`), because they replaced an acknowledged tail of a lost history without a report.
**Wrong guess:** that this defect was theirs. Entries from memory did the same, and a snapshot had only hidden it. They returned once [such tails were saved](forked-tails.md).

Not built:

- Loading the entries before the snapshot into the log cache would need no rule in either sender. But every restart would read and keep them for all shards, and most need none.
- Fetching the entries through `ChunkReceiver` would replace `LogFetch`. But the copy's choice of donor and its timeouts depend on the recovery's probes, and its messages must wait for the fsync of a term.

## What remained in those trials

The 5 s were still exceeded. In the traced trial of seed 9102, one shard's stall of 5.4 s consisted of 2.0 s from the start of the processes to the end of loading,
1.6 s of recovery, 0.4 s until its leader served, and about 1.3 s until the first acknowledgement. That last part is not traced.
In seed 9111, loading took up to 3.5 s, 37 leaders were elected in the next second, and packet loss on all links then began. Other shards of that run were not traced.
On `2282a96e`, seed 9102 took 3.9 s to load, 2.7 s more until 39 of 41 shards had leaders, and 2.3 s more until all committed. The two nodes whose traces were read fetched no snapshot.

## Implementation in 0.5.0

The probes already run during the load (`StartupMonitor`), so that the waits overlap it. A loading node answers probes and fetches from its WAL (`StartupDonor`).
Its peers copy that log, and continue without it 1 s after a majority has loaded. They wait for the end of its load if they need an entry that has left its WAL, or if the WAL lacks the term of its last entry.
A node that has read its WAL but cannot load its replicas, for example with a wrong `shards`, still answers for 2 s before it exits.

Probes repeat every 100 ms, and every 10 ms for a running voter whose answer is awaited. A fetch asks for up to 64 chunks, and handles late ones as a [catch-up](../docs/architecture.md#catch-up) does (`RecoveryDonor`).
After each timeout, a donor's chunks use the next of the connections BULK, REPLICATION and CONTROL; a snapshot that a majority needs uses the first two.
Without a snapshot after 4 s, the replica changes its donor and doubles that time. `raft.RecoveryState` lists the steps.
