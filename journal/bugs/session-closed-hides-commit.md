# `sessionClosed` hid a later commit

A model found this, by an independent test of recorded client histories against the promises. Sequence 1 was never, sequence 2 had paid, and the epoch was then
fenced. Resolve of sequence 1 had `sessionClosed`, which declares every later sequence never, so a client that followed the manual paid again.

`VerdictCollector` set the flag for every sequence of a closed session. It now sets it only if no later sequence is committed, and none has lost its verdict in a
recovery. A never verdict before the session's last commit no longer reveals the fence; the next unused sequence does.

`DelayedChangeTest.reportsSessionClosedOnlyAfterTheLastCommittedSequence` and `tools/reproductions/run session-closed-hides-later-commit` show it.
