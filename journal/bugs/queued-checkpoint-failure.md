# A queued checkpoint got another call's failure

A model found it, by an independent test of the Java client. During an outage, a save failed after 1 s with the deadline failure of the save before it. A valid save could also share the refusal of a later one past the end of the shard. No release had it.

`CheckpointQueues` failed the whole queue with its head, and merged saves before it had checked them. Now the read of each change has the deadline of its own call, and only saves that this read shows to be valid are merged.
The cost: saves that name an earlier generation take one commit each.

`CheckpointQueueTest` fails without the fix. On processes: `tools/reproductions/run queued-checkpoint-fails-before-deadline`.
