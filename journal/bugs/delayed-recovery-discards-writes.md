# An `unsafe-recover` that had timed out discarded later writes

A model found this in an independent test of the operator's procedures. The only survivor paused, and the command ended with `Read timed out`. The two other nodes returned with their disks and acknowledged 20 deposits.
The survivor then resumed, read the request from its socket, and started the generation: a balance of 1 for 21.

The request had no deadline, and the node judged it by what it knew before its pause. Both are fixed:

- Just before each request, the command reads the chosen node's clock from its status, and sends that time plus `--timeout` as a deadline. The node checks it before and after it saves its lost entries.
  No other clock is involved, and the deadline passes before the command's read times out.
- After a pause of over 1 s, a node defers the request for 2 s. It then refuses it if it has heard of a leader. That covers a command that is still waiting.

Asking the other voters was rejected: those that are really lost never answer, so each shard would wait for a timeout.

The cost: one more status call per shard, those 2 s after a pause, and a `--timeout` that must cover the write of the lost-history file.

A node may still start the generation and pause before it answers. No caller can tell that from a request that never arrived, so the error now says that the generation may have started, and that the lost nodes must stay off.
A virtual machine whose clocks stand still during a pause notices neither the pause nor the deadline. If the lost nodes run then, that is the known issue of a majority named `--lost` that still runs.

`DelayedRecoveryScenarioTest` has a case that fails without each part. On processes: `tools/reproductions/run failed-unsafe-recover-discards-later-writes`, whose script also takes `--waiting`.
