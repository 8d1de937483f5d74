# Open: a majority of old disks serves an old history

In four cases a committed request is answered as never. Models found them in the manual, which admits them, and in independent tests of consensus.
Each script is an expected failure of `tools/reproductions/run`.

## Why no rule inside the nodes fixes them

For each script there is a second run, with tolerated faults only, in which the serving nodes have the same disks and clocks, and receive the same messages and calls.

| Script | Case | The second run |
| --- | --- | --- |
| `old-disk-and-absent-holders-lose-write` | One holder of a write is rolled back, and the other two are down | That node stopped at the time of its snapshot, so the write never committed |
| `removed-nodes-and-old-disk-fork-shard` | Two nodes that were removed while down start beside one disk from before their removal | That third node lost power at the time of its snapshot, nobody removed the two, and the other voters are cut off |
| `unmarked-volume-snapshots-answer-never` | A majority starts on restored volume snapshots, without `confirm-copy --force` | Those nodes lost power at the time of the snapshots |
| `lost-majority-serves-old-history` | The nodes named with `--lost` start, and reach no recovered node | Nobody ran a recovery, and a minority is down |

In the second run the payment's key is unused. Its append must commit within 5 s, and its Resolve must end with never, also if the silent minority is gone for good.
In the first run, that append pays twice and that never is wrong. The nodes act alike in both, so one run breaks a promise.

## Candidates

- **A larger quorum for recovery from peers** was [built](../../experiments/larger-recovery-quorum.patch) and run on processes: four of five answers, which outlast one old disk.
  `removed-nodes-and-old-disk-fork-shard` then held. But with two nodes down, a plain restart of a third, intact one left the shard at `NO_QUORUM` until the scripts gave up, after 20 s and more.
- **Withholding only never** until enough voters have answered keeps the 5 s, but not the verdict. A key need not carry a time, so the retry of a lost payment is a new write, which commits again at another offset.
  Reads omit the lost write meanwhile. And with two nodes gone for good, no pending request would settle until they were replaced, and then with the same never.
- **Evidence of a removal or of `--lost`** is already durable on every member that took part. The serving nodes are exactly those that were down then, or whose disks predate it.
- **Demanding more after a long absence** breaks the second run, whose outage is as long.
- **Clients could send the highest index that they have seen.** The process that resolves a request after a crash has seen none, nor has an HTTP caller.
- **A witness file outside the data volume** would close some scripts, but is rolled back with a virtual machine and lost with a container. A witness on another machine is a further member that every restart depends on.

So the operator must supply the missing fact: mark restored volumes, and wipe the directories of lost and removed nodes.
