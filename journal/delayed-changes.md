# Delayed changes without a request ID

## Problem

Checkpoint changes were retried as if they were idempotent. They are only while nothing comes between two attempts. Found by reading:

- Delete, register again, delayed duplicate of the deletion: the checkpoint is gone, and a trim passes it.
- Save offset 100, delete, register again at 0, delayed duplicate of the save: the checkpoint jumps to 100.

## Options

| Option | Assessment |
| --- | --- |
| Sequence numbers, as for records | A transport and the HTTP calls have no session. Not built |
| A replicated version per checkpoint, checked at apply | Changes the log, the snapshot and the state hash, so it needs a format version, and tombstones. Not built |
| Compare the expected offset | A new registration can have the same offset. Not built |
| **The leader checks a read index before it proposes** | Chosen. The log is unchanged, so replicas of 0.2.0 cannot diverge |

If a leader's entry commits, so does the prefix that it checked. It holds a change back while one of the other kind is uncommitted.
The indexes of past changes live in memory only; after a snapshot load, the snapshot's index stands in for them.

The costs are one linearizable read before each change, and a deletion that fails with `FENCED` when it races a save.

## HTTP

A plain `DELETE` that waited in the socket of a paused node has the same bytes as a new one, so the node's own read does not help.
The node therefore drops a change whose caller has closed the connection. Only a condition from the caller covers a proxy that delivers late.

Wrong guess: I took that check for complete after one trial with SIGSTOP and `curl`. With `Connection: close` the same trial lost the
checkpoint, because the node stopped reading after such a request and never saw the end of the input.

The [independent check](independent-check.md) found a third case: the node's read could end before the connection's thread had polled the
socket again. The change is now sent from a scheduled task, which Netty runs after the next poll.

## The other commands

| Command | A delayed duplicate |
| --- | --- |
| Settings, nodes, preferred leader | Has no effect: it names a metadata version. HTTP had the gap above, and has the same two remedies. A call whose retry follows 64 other changes applied again, and could so restore a `retentionBytes` or cancel a drain. It now starts again only if the conflicting change is still retained, and so is not its own |
| `GrantEpoch`, `Open`, `Close`, Resolve | Has no effect: epochs and sequences only rise |
| Trim | Deletes at most what its caller named, and passes no checkpoint. It can go further than the first attempt did, if a checkpoint has moved. A trim that was refused as past the end could also delete later records, so the client and the HTTP node now read the end offset before they send it |
| `TransferLeader` | Can cause one more transfer. Unchanged |
| Checkpoint change of a 0.2.0 Java client | Still applies: it cannot be told from a new call, and refusing it would break those clients |

## Rolling upgrade

Three nodes of 0.2.0 were upgraded one at a time, without write load. After each step, checkpoints of three shards were saved over HTTP and deleted
through every node by both releases' command lines and by HTTP. No call failed, and all replicas had equal state hashes.

## Release 0.4.0: conditions are required

Three faults remained. Lowering a checkpoint from 6 to 3 was answered with success and ignored, so the next trim deleted offsets 3
to 5. A repeated HTTP fence stopped the replacement process. A repeated trim went further once a checkpoint had moved.

| Question | Options | Choice |
| --- | --- | --- |
| A lower checkpoint | An error; lower it | Lower it, under the same condition as a deletion. `SqlConsumer` sets its database's offset at each start, so after a database restore an error would stop it and leave its records unprotected |
| A repeated trim | A `readIndex` that any later trim invalidates; a limit from the caller's read | The limit. Retention trims every second, so the index would nearly always be stale. The limit needs no state and no new field |
| A late HTTP request | Detect a closed connection, as before; remember repeated values; require a condition | The condition. The first fails behind a proxy and is deleted. The second cannot recognize a request that is late but not repeated |
| A fence without an epoch | Assume epoch 1; refuse | Refuse. A supervisor that fences before the first start would otherwise stop that first process |

Raising a checkpoint is the one frequent call, and a late copy matters only after a deletion or a lowering. Snapshots of format 2 keep
those indexes, so the call needs no condition until then.
