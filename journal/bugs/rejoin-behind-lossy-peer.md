# A restarted node waited for a lossy peer

A model found it, by an independent test of the time limits. One node was down, another lost 90% of its input, and a third restarted. Writes stalled for up to 16 s, although three nodes had no fault.

The leader stayed in contact with a majority, so the restarted replica waited for a Rejoin, which needed the lossy node. It now recovers from its peers once the leader's answers show that
an entry has stayed uncommitted for 1 s and two round trips. That ends the leader's term. This alone left stalls of up to 6.3 s on a busy machine, from three causes:

| Change, cumulative | Longest of 300 simulated restarts |
| --- | --- |
| None | 5.4 s |
| A running voter whose answer is awaited is probed every 10 ms | 4.8 s |
| A lost fetch is repeated in doubling copies, and a replica that has skipped a term and matched a later leader waits for no further stall | 2.4 s |

The waits for silent voters are unchanged, because they protect against an old disk. The cost is the further probes, and up to 16 copies of a chunk after repeated losses.
On processes, one run of three rounds had stalls of 2.9, 4.0 and 3.0 s before these changes, and 1.2, 2.5 and 2.2 s after them.

`RecoveryDelayScenarioTest` fails without the fix. On processes: `tools/reproductions/run rejoin-waits-for-lossy-node`.
