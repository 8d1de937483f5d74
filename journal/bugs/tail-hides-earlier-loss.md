# `tail --generation` hid the earlier loss of another shard

A model suspected this from the code, and another reproduced it on an embedded cluster. Shard 1 was recovered in generation A and shard 0 in B. `tail --from 3 --generation B`
then followed shard 1 without an error, although it had replaced its record at offset 2.

`PositionOptions` used a shard's own generation in place of any later one. That is right for a shard that never lost history, but otherwise it claims that the reader has seen that loss.
With `--from` above 0, `read` and `tail` now exit with 2 and name the shard. Passing generation 0 instead would report the loss again to a reader that has handled it.
The cost is that such a shard needs its own command, with its own generation.

`SeparateRecoveriesTest` fails without the fix.
