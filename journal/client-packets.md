# Fewer packets from a client

**Problem.** At 1,000,000 transfers/s on 54 nodes, the generators' virtual network saturated at about 115,000 TCP segments per second and machine, with 216 connections each.
A connection carries few shards, each shard's [batch](keyed-batches.md) left at its own time, and each read left alone.

| Option | Verdict |
| --- | --- |
| A longer wait for each shard's batch | Not built: it does nothing for reads, or for two shards of one node |
| All connections of a thread send on one grid of times | Not built: a quiet connection would wait and save nothing, and a near node would wait as long as a distant one |
| Delay the socket's flush | Not built: the simulator would not run it, and a batch would wait twice |
| **A least interval between the sends of a connection, at whose end the shards' batches close too** (`SendPacer`) | Chosen |

The interval is an eighth of the node's mean call time, up to 8 ms, so the mean wait is at most a sixteenth of a call. It applies from 4 ms on, and while over 16 calls are unanswered, so a near or quiet node is not affected.
A connection then sends at most 125 times a second at a call time of 64 ms. Replies are not paced, and leave when their shard has confirmed them.

The first version also held calls that had waited for the window. The flood of `BacklogScenarioTest` then sent 107,000 to 112,000 calls for 100,000 appends, instead of 101,000 to 104,000. Replies pace those calls already, so they now leave at once.

## Result

One transport sent 40,000 keyed transfers/s and a tenth as many reads to six nodes in three zones, 20 ms apart through the fault proxy, on 14 processors of a busy machine. Each row is one run, and the builds also differ in other changes.
The segments are those with data on `bench`'s sockets during 5 s, by `ss`.

| | segments/s sent | received | p50 ms | p99 ms | p50 in the client |
| --- | --- | --- | --- | --- | --- |
| before | 9,300 | 3,300 | 47.6 | 66 | 2.3 |
| paced | 4,200 | 2,600 | 50.0 | 103 | 2.9 |

Two of those nodes were in the client's own zone, where a call needs one round trip of 20 ms, and so is probably not paced. The second run began more slowly in every stage, and its last five seconds had a p50 of 46 to 48 ms and a p99 of 58 to 66.
An earlier pair of runs at 60,000/s, with the first version, had 48.8 and 88 ms before, and 48.5 and 77 with it. **No run on separate machines has measured it.**
