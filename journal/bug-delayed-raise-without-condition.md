# A delayed checkpoint raise without a condition replaced a later save

A model found this in an independent test of the HTTP API. A `PUT` of offset 100 without `readIndex` was delayed, the consumer resumed from offset 50 and saved that, and the first `PUT` arrived. A trim then deleted offsets 50 to 99.

`Retention.isStale` accepted a raise without a condition if the checkpoint had never been lowered, and 50 was a raise too. No node can tell the delayed request from a fresh raise to 100: the bytes and the state are the same.
So it now refuses both with 428. Only the first registration of a name needs no condition, because no change can precede it.

The cost: an HTTP consumer must read `readIndex` before each save, which is a second call, and one that does not gets 428 after the upgrade. Its checkpoint then stays, and holds back trims. The Java client and the command line always sent the condition.

`DelayedChangeTest.saveWithoutAConditionOnlyRegisters` and `CheckpointChurnTest.onlyANewCheckpointNeedsNoCondition` failed without the fix, as did `delayed-plain-raise-undoes-later-save`.
