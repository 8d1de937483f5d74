# A restarted node waited for a lossy peer

A model found it, by an independent test of the time limits. One node was down, another lost 90% of its input, and a third restarted. Writes stalled for up to 16 s, although three nodes had no fault.

The leader stayed in contact with a majority, so the restarted replica waited for a Rejoin, which needed the lossy node. It now recovers from its peers once the leader's answers show that
an entry has stayed uncommitted for 1 s and two round trips. That ends the leader's term. The waits for silent voters are unchanged, because they protect against an old disk.

In one run of three rounds, the stalls were 4.3, 3.7 and 4.1 s, so the margin is small.

`RecoveryDelayScenarioTest` fails without the fix. On processes: `tools/reproductions/run rejoin-waits-for-lossy-node`.
