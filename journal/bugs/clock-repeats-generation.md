# Partly open: a clock that is set back repeats a generation

A model found this in the manual, which admitted it. One copy is restored twice, and the operator's clock shows the same second both times. Both histories got the same generation,
and two processes got the same epoch.

The second restore destroys every trace of the first in the data directories. So `confirm-copy` and `unsafe-recover` now record each generation in the user's state directory, and skip a recorded one.
They store a set and no maximum, so that one clock in the future affects no later recovery. Each skipped generation costs a second of waiting.
`UsedGenerationsTest` and `tools/reproductions/run clock-set-back-repeats-generation` show it.

**Open** if the second command runs on another machine or that directory is restored too, and for a backup, whose generation the nodes choose. If the nodes' clocks are set back too, all disks and clocks are equal in the first and the second recovery,
so no computation from them can differ. The script's `--other-machine` is the expected failure.

Random bits would make a repetition unlikely, but could not make the later generation the higher one, on which fencing relies. They also have no room: the generation's 31 bits and
the counter's 22 fill the 53 bits that JSON parsers represent exactly. That change was therefore not built.

## Two attempts that failed

If only the operator's clock is set back, the nodes' clocks differ. Both attempts used that, passed `--other-machine`, and made the generation that an offline command prints a mere lower bound.

1. Each sole voter replaced the command's generation with one from its own clock. Shards on different nodes then got different generations from one command, and 3 of the 19 cases of `GenerationScenarioTest` timed out.
2. The metadata shard's leader committed the second of its start for all shards. That raised the generation after every offline recovery, while the terms and the metadata's entry for each shard kept the command's number.
   A model that tested it found a payee that stayed unpaid with no clock fault (`second-prepared-copy-leaves-payee-unpaid`), because a sender compared the two numbers. Sessions and grants compare them too. That was worse than the bug, so it was undone.
