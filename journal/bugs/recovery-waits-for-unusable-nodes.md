# `unsafe-recover` waited for a paused lost node, and for a full learner

A model found both in independent tests. With a `--lost` node under SIGSTOP, the command took 41.6 s, because each poll of the nodes waited for that node's timeout.
It now asks such a node only during the survey, which still compares its log if it answers.

With a learner below its disk reserve, the command failed at its timeout although the shard served. It waited until that learner voted, and a leader sends it no entries.
It now skips nodes that report a full disk, so it may return with fewer voters. `confirm-copy` still waits, since its shard serves only once every running replica votes: free space on that node, or stop it.

`OnlineRecoveryTest` fails without either fix.

Two other leads were no bugs. A repeated `CountKeys` starts no second scan, because `ChunkDonor` drops a fetch while a read of the same kind runs for that peer.
`keys reconcile` needs the metadata shard in any case, since a shard opens only after it has read the key retention.
