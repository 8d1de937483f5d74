# Partly open: a clock that is set back repeats a generation

A model found this in the manual, which admitted it. One copy is restored twice, and the operator's clock shows the same second both times. Both histories got the same generation,
and two processes got the same epoch.

The second restore destroys every trace of the first in the data directories. So `confirm-copy` and `unsafe-recover` record each generation in the user's state directory, and skip a recorded one.
They store a set and no maximum, so that one clock in the future affects no later recovery. Each skipped generation costs a second of waiting.
`UsedGenerationsTest` and `tools/reproductions/run clock-set-back-repeats-generation` show it.

That record does not reach another machine. A command on running nodes takes their clocks into account, but one on data directories has only its own. So the metadata shard's leader now
commits the second in which its process started, if that is later than the command's generation. It uses the setting that a restored backup uses, before it accepts the report of any data shard,
so all shards log that one generation. Their terms keep the command's number, as after a restore.
`OperatorClockScenarioTest.copyThatIsRestoredTwiceInOneSecondOfTheOperatorGetsTwoGenerations` fails without that. On processes: the script with `--other-machine`.

The cost: a command on data directories prints only a lower bound of the generation. A clock that is ahead on the metadata shard's voters at that start puts the generation ahead too, as for a backup.

A first attempt let each shard's sole voter force a new term from its own clock. It passed the script, but shards on different nodes got different generations from one command,
so a client that connected between two nodes' starts would have got `HISTORY_LOST`.

## What remains

- The nodes' clocks are set back too, or the first generation came from a clock that was ahead. That includes two restores of one backup. All disks and clocks are then the same in a first recovery and in
  a second one, so no computation from them can differ.
- The command leaves out the metadata shard, because its nodes are neither included nor lost. The data shards then keep the command's generation.

Random bits would make a repetition unlikely, but could not make the later generation the higher one, on which fencing relies. They also have no room: the generation's 31 bits and
the counter's 22 fill the 53 bits that JSON parsers represent exactly. That change was therefore not built.
