# A credit was paid twice when its shard returned to the same copy again

A model found this while it reviewed its own [fix of corrections](corrections-beside-unseen-orphans.md). Both shards lost a transfer, which was replayed or corrected. The payee's shard returned to a copy with the original credit, and the source disputed the repetition.
After a second return to that copy, the source delivered it, and the payee had 2,500 for a payment of 1,250.

**Cause.** The first review had settled the orphan, so the second did not examine it. Only the examination tells that a later message may repeat an orphan.

**Fix.** Before `PairRecovery` restarts a stream, it examines the settled orphans in that stream again.

**Cost.** It reads their records once more. If one is trimmed, the pair's later messages are disputed, as at the first return.

**Tests.** `RepeatedRecoveryTest.creditThatIsRegainedTwiceIsNotPaidAgain` fails without the fix. On processes: `correction-repeats-unseen-orphan --twice`.
