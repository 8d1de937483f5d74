# A Resolve failed although its request had committed

A model found it, by an independent test of the Java client. Sequence 1 committed with a lost reply, and a full disk refused sequence 2. A Resolve of sequence 1 failed with `DISK_FULL`.

`JoinedResolve` waited for the session's Resolve of both sequences, and checked for its refusal only at the start. Now the send queue notifies it of a later refusal, and it sends its own Resolve. The cost is one list entry per waiting Resolve.

`SelectiveRefusalTest.settledRequestKeepsItsVerdictWhenTheRangeIsRefusedLater` fails without the fix. On processes: `tools/reproductions/run joined-resolve-fails-settled-verdict`.
