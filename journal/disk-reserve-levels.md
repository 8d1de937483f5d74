# Levels of the disk reserve

## Problem

Release 0.4.0 kept a reserve from appends only, and assumed that all other commands were rare. Resolves of absent idempotency keys
and credits from shards with space have no limit. Directed simulations of each took the free space to 0 bytes, or the shard to `NO_QUORUM`,
while status blamed a slow disk. Key expiry had the opposite fault: it was a merge, and merges stopped on a full disk.

A list of everything that writes showed three more faults. A retention trim that a checkpoint blocked was logged once per second and shard,
forever. A full node fetched keys from its peers. Runs after the latest snapshot never expired, and a shard that refuses appends takes no snapshot.

## Options

| question | rejected, by reasoning | chosen |
| --- | --- | --- |
| where to refuse | in each request handler: that is how 0.4.0 missed some | in `ProposalQueue.add`, by the table in `ReserveLevel` |
| credits | refuse the transfer at its source: needs `predictMessages`, and leaves the backlog. Stop all deliveries: two full shards then block each other's trims | stop at 50%; continue to 25% for the spilled messages of a full source |
| which source counts as waiting | any with a blocked trim: with `retentionBytes`, a source with space would fill the destination again | only a full one, which accepts no records |
| epochs and sessions | with the fences: a restarted consumer could not connect to raise the checkpoint that blocks the trim | 25% |
| expiry on a full disk | only half-expired runs: with 60% of keys without a time, nothing is freed | from 5%, if the rest fits |

The quarters are not measured. With the default reserve each is 128 MiB, and a node samples its free space every 100 ms. A first
test overshot a level and looked like a bug. Its reserve was 256 KiB, and each 20 keys became a run of 20 KiB, five times per sample.

Sampling alone was a wrong guess all the same. After a trim, the waiting credits arrived within one sample, passed every level, and stalled the WAL.
At full size, the windows of 40 shards hold 160 MiB. So appended entries now count as used until the next sample, and a delivery claims its bytes first.

A full minority still stores whatever its leaders admit, because a follower cannot skip entries.

## The client

For a session, `DISK_FULL` follows a never verdict, and applications may give such a payment up. A keyed append is not resolved, since that would
use up its key. So it fails with `DISK_FULL` only if every attempt got that code. After a timeout or a change of leader it stays `Unknown`, which now has a cause.

A client that meets another instance at its addresses fails with `HISTORY_LOST`. That code already means that a request may have committed in a history
which is gone, whereas `INVALID_REQUEST` and `FENCED` read like refusals. The failure is permanent, so one node on a wrong directory during an outage must not cause it.

## Runs with both kinds of keys

Expiry copies the rest of a run. Runs with keys that have no time grow without a limit, so that rest could exceed the reserve, and the node stayed
full. One scenario seed in seven showed it: a run of 404 KiB, 60% of it without a time, and 218 KiB free. Capping such runs at half the reserve would
make each lookup of a random key probe a number of filters that is linear in the keys. So the headroom includes the largest such rest instead.
It is 0 where all keys are of one kind. Space that another program takes from the headroom still blocks that run's expiry.

## Implementation in 0.5.0

A node learns of a quota that `statvfs` does not show when a write fails, and counts its free space from there until it restarts. While it is full by that count,
the pool gives up three files, so that a trim can write its snapshot, and a test write at least every 16 s detects a raised quota.
