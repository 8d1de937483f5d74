# A delayed checkpoint raise without a condition replaced a later save

A model found this in an independent test of the HTTP API. A `PUT` of offset 100 without `readIndex` is delayed, the consumer resumes from offset 50 and saves that, and the first `PUT` arrives. A trim then deletes offsets 50 to 99.

No node can tell that request from a fresh raise to 100 after the save of 50: the bytes and the state are the same, and the API accepts such a raise without a condition.
Refusing both would stop every HTTP consumer that follows the manual. The promise for delayed changes depends on the caller's condition, which the Java client and the command line always send.
The manual said that a raise needs none, without naming this case, and now names it.

## An attempt

A model made `Retention.isStale` accept a change without `readIndex` only as the first registration of a name. The script and its control then passed, as did a directed test.
But every plain raise got 428, which the manual promises to accept, and which is [a bug of its own](checkpoint-name-churn.md). It was reverted.

No narrower rule exists. In one run, a consumer sends a plain raise to 100, which is delayed, and saves 50. In the other, it saves 50 and then sends that raise.
The nodes receive the same bytes in the same order and at the same times. The first run needs a refusal, and the second a success.

## The decision

Release 0.6.0 takes that attempt after all. A consumer that follows the old manual gets 428 at its second save, with the missing value in the reply, and its checkpoint stays behind, which is safe.
The alternative was a silent deletion of unread records after one delayed request. A registration still needs no condition, because it is refused once the name has another offset or was ever reset.

`DelayedChangeTest.raiseWithoutConditionKeepsALaterAndLowerSave` and `tools/reproductions/run delayed-plain-raise-undoes-later-save` show it.
