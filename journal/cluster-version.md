# One cluster version

## Problem

Every upgrade through 0.6.0 stopped all nodes, and could be taken back only by a restore. Three things caused that: peers required one wire version, a boot raised the directory's format,
and a new leader raised its shard's replicated format before it served.

## Options

| Option | Result |
| --- | --- |
| Raise each format once all members' heartbeats support it, as machine versions do | The upgrade becomes final when the last node restarts, which is before anyone has seen the release under load |
| A setting | `config set` would skip the check of the nodes, and a typing error would stop them all |
| **One number in the metadata, which its own change raises** | Chosen. `ClusterVersion` maps it to the three formats, and is the only place that names their current values |

Release 0.6.0 has only version 1, so nothing in it behaves differently. Its part is what cannot be added later: it accepts a peer whose range of wire versions includes its own, reports what it supports, applies the raise, and stops at a version that it lacks.

- **The command checks the nodes**, through their status. Heartbeats reach only the nodes that share a shard, so no leader knows all releases. The change is conditional on the metadata that listed those nodes.
  A node that goes back between the check and the change stops, and needs the new release again; it loses nothing.
- **Apply accepts any higher number**, because replicas of two releases must agree. The leader refuses one that its own release lacks.
- **The directory's format rises before any later write becomes durable**, in the step that adopts the metadata. An empty directory has no format, so the metadata stops such a node.
- **Machine versions wait too.** The ledger is part of a release, and its raise would otherwise prevent going back. The cost: a custom machine's upgrade waits while a rollout is unfinished.

## Evidence

`tools/upgrade-check/rolling_check.py` runs four nodes under session, keyed and HTTP clients that never restart. A test build adds version 2, with a higher wire version, replicated format and directory format, and raises the ledger's machine version.
The check rolls it out, sees the finalization refused halfway, takes two nodes back, rolls it out again, and finalizes. The previous release then stops on an upgraded directory and on an empty one, and a build with only the earlier ledger halts its replicas. Every payment is paid once.

## What remains

- The test build has no new message or rule, so it proves the mechanism and not a later release's use of it.
- Backups are outside the cluster version, because a command writes them. The manual upgrades that command last.
- A new cluster starts at version 1. The first release with a version 2 should found clusters there, without putting it into the seed metadata of a node that starts empty.
