# An independent check of keys, credits and backups

The [promise check](../tools/promise-check/README.md) had no keyed client and took no backup. It was extended from the manual alone.
The new calls were also tried by hand through curl, the command line and Java. The key protocol, the backup cut, the reuse of WAL files
and parallel apply were read once.

## Findings

Random faults found no wrong answer. Both ways to pay twice lay behind operator commands, which the promise check does not run.

### Giving up damaged keys gave up intact ones

After `keys reconcile --abandon-before` on a healthy shard, a backup and a restore no longer knew an early key. The count was replicated state,
and repair and backups ignored every ordinal below it. The manual says to pass the shard's whole count, and no test passed one above 0.

| Option | Assessment |
| --- | --- |
| State the effect in the manual | One damaged page would still cost every earlier key |
| Log the leader's gaps | Exact, but adds a list to the state, to repair and to manifests |
| The leader stores its gaps as empty runs (chosen) | Peers and backups copy them like any run. The state and the manifest lose a field |

A delayed copy of the command can still give up a gap that a later leader could have repaired. Its range stays below the confirmed count.
`KeyAbandonmentScenarioTest` failed with "applied twice" before the change.

### A slow operator clock made lost keys new

An absent UUIDv7 counts as new if its time follows the start of the generation. That start came from the operator's clock, which nodes
accepted up to five minutes behind their own. With a lag of 20 s, `OperatorClockScenarioTest` applied a lost payment again.

| Option | Assessment |
| --- | --- |
| Add five minutes to the start | Refuses every new key for that long after each recovery |
| Refuse a clock that is a few seconds behind | Blocks a recovery, and a slow command looks the same |
| Take the later of that clock and the nodes' median (chosen) | One more field in status. The form for stopped nodes still has only its own clock |

### Smaller faults

- For a keyed request, the command line called it safe to send again after never, and advised a Resolve before a retry, which cancels the payment.
- An HTTP write under a key's request ID got "batch length=46 is below the minimum of 47".
- During an upgrade, a new node asks for `trimLimit`, which a node of 0.3.0 refuses with 400. The changelog now says to repeat the call through the same node.
- `--upgrade-from` timed out, because it looked for this release's file names on nodes of 0.3.0.
- `--control` exited with 1 before any check ran, since a copied cluster now waits for `confirm-copy`. It now rolls volumes back, which nodes cannot detect.

## Runs

The machine had 32 cores and a load average of 55 to 80.

| Run | Result |
| --- | --- |
| Seed 401, 60 s of faults, before the fixes | 82,221 calls, 10 backups, 2 restores; no safety violation. 7 write gaps above 5 s; the three printed ones (5.8 to 8.2 s) began at second 0, before any fault, while sessions on cold nodes timed out |
| Seed 402, upgrade from 0.3.0, before the fixes | 157,718 calls; only the 5 refusals of `trimLimit` |
| The same afterwards | 166,285 calls, 2 restores; all 22 checks passed |

## Runs after the fixes

Seed 403 passed every safety check, but had six gaps of 5.0 to 5.9 s without a write, at a load average of about 60.
On `4f2fb3d`, seed 511 (171,335 calls, 2 restores) and seed 512 (an upgrade from 0.3.0, 100,516 calls, 1 restore) passed all 22 checks.
