# Partly open: a copy of the leader's state confirmed that leader's wrong results

A model suspected this from the code, and a directed simulation confirmed it. Of three voters, one had installed the leader's snapshot, which no majority had confirmed.
Both computed the same wrong result, and the leader released it although the third voter was running and disagreed.

The hash checks discounted such a copy, but `UnconfirmedReplies` did not. Each report now says whether its state is an unconfirmed copy. `ConfirmationQuorum` requires a majority
with two states that are not, or else the agreement of every voter that is caught up. Results, messages and queries share that rule.
Until a hash check has confirmed the copy, a reply may therefore wait for the slowest voter, or until a silent one is out of contact. That was not timed.

`DivergenceScenarioTest.copyOfTheLeaderConfirmsNoResultWhileAnotherVoterIsCaughtUp` failed without the fix.

## What no rule can fix

Copies still count if every other voter is down or behind. Take a leader, its copy, and a third voter that is down. In one run the leader is correct, and writes must resume within 5 s.
In the other it diverged before the snapshot, and must not answer. Its state is consistent and the log is trimmed, so the two nodes see the same in both runs. The second run has two faulty replicas of three.

Expected failure: `copy-confirms-diverged-leader`. Its `--control` is the first run, in which the voter that is down has diverged.
