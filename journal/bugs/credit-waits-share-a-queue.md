# Waits for a shard that was down failed other shards' credit waits

A model found this in an independent test of the Java client. With one shard down and thousands of its credits awaited, `postCredit` between two healthy shards failed after 10 s. 1e01aa45 has this too.

The waits filled the node's memory for polls, so it answered `OVERLOADED`. All polls of a source shard shared one `SendQueue`, which then sent only one probe per 50 ms, and the healthy waits expired behind the others.
The waits of each pair of shards now have their own queue, so only the failing pair is limited to probes, and the node's memory drains. It costs one small object per pair in use.

`RoutingTest.refusedWaitsForOneDestinationDelayNoOtherPoll` fails without the fix. On processes: `waits-for-down-shard-fail-other-credit-waits`.
