# Open: a majority of old disks serves an old history

In three cases a committed request is answered as never. A model found the first two in the manual, which admits them, and the third in an independent test of consensus.
Each script is an expected failure of `tools/reproductions/run`.

No rule inside the nodes can fix them. In each, the serving nodes have the same disks and receive the same messages as in a run in which they must serve within 5 s.

| Script | Case | The run that looks the same |
| --- | --- | --- |
| `unmarked-volume-snapshots-answer-never` | A majority starts on restored volume snapshots, without `confirm-copy --force` | Those nodes lost power at the time of the snapshots, and start again |
| `lost-majority-serves-old-history` | The nodes named with `--lost` start, and reach no recovered node | Nobody ran a recovery, and a minority is down |
| `removed-nodes-and-old-disk-fork-shard` | Two nodes that were removed while down start beside one disk from before their removal | Nobody removed them, and two of five nodes are cut off |

These candidates were examined, and not built:

- Refusing to start after a long outage, or without all members, breaks the run on the right. A snapshot can also be younger than any such limit, and can cover all members.
- Telling the old nodes needs a connection to them. Once one exists, a later generation or disk position already makes them untrusted.
- Clients could send the highest index that they have seen. The process that resolves a request after a crash has seen none, nor has an HTTP caller.
- A witness outside the cluster works, but is a further member that every restart depends on.

So the operator must supply the missing fact: mark restored volumes, and wipe the directories of lost and removed nodes. The manual lacked the last step.
