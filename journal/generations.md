# Generations

## Problem

In 0.3.0, a restore of all nodes or `unsafe-recover` rolled a shard back while status stayed healthy. Committed requests resolved
as never, epochs and so request IDs were issued again, and subscribers skipped the records that took the lost offsets. The manual
told operators to choose the survivor with the highest last index, which selects a deposed leader's fenced tail.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The number | Seconds since 2020 in 31 bits, above a 22-bit counter. The command waits for the next second before it uses one | A counter repeats when one copy is restored twice. A random number has no order. Tenths of a second would leave 18 bits, or 262,143 epochs |
| Excluding old replicas | The generation is in the high bits of the term | A field in every Raft message changes each codec and handler, and clients would still prefer the old leader's higher term |
| Confirming a copy | The same sole voter as `unsafe-recover`, with the others as learners, and no service until they vote | Marking every copy as trusted lets a majority without the best log win, and needs a second durable flag for the pending generation |
| Resuming after a crash | A leader whose term has a generation that its state lacks completes the steps | A stored plan can disagree with the log |
| Lost verdicts after a later Open | One row per client ID that crosses a loss, with its epoch at that time | A range per client ID costs a row for each new ID too, for good |
| A batch that is partly lost | An error with the number of leading sequences that have verdicts | A per-record status: the client of 0.3.0 maps every status but never to committed |
| The code for 0.3.0 | `FENCED`: the client stops and reports unknown | `UNKNOWN_EPOCH` and `INVALID_REQUEST` suggest that nothing was applied. `UNAVAILABLE` makes a subscription retry silently forever |
| The metadata | Reserved keys of the settings | A node of 0.3.0 drops an unknown field when it stores and forwards the metadata |

## A wrong guess

The first version took the surviving offset to be the end of the chosen log. If only a deposed leader survives, its uncommitted tail
takes offsets at which subscribers have read other records, and a subscriber below the new end got no error. The offset now
lies before the records that the replica did not know to be committed (`MarkUncommitted`).

Dropping that tail would make every verdict final, but it would also drop acknowledged writes that the survivor holds: a follower
learns of a commit only after the client does. The survivor cannot tell the two cases apart, so the tail stays. Positions with a term,
in place of a generation, would give readers the exact offset, but they change at each election and need a table of all terms.

One case can be told apart. A leader that stepped down knows that it acknowledged none of its own entries beyond its commit index. On five
real nodes, such a sole survivor turned 30 never verdicts into committed. It now stores where that tail starts, and a recovery discards it.
A follower, or a leader that crashed in office, still keeps its tail.

Treating a reader without a generation as generation 0 would protect every reader, but after one recovery it would refuse all their reads
of newer records for good. The Java client instead remembers the generation of its latest pages.

## What the simulator found

Two of the first 500 seeds of the generations mix left a sole voter that was itself catching up. No node had the records in its gap,
so no learner could ever be promoted. Trimming automatically would delete the retained records before the gap too, so status names
the offset and the operator decides.

## Measured

With five local processes and 40 nearly empty shards on a busy machine, in one run each: `confirm-copy --yes` took 4.2 s, and
`unsafe-recover --all-shards` on two survivors 2.9 s. Both include the start of the command's JVM and the wait for the next second.
