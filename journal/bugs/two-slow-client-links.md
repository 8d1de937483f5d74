# Two slow links stalled a Java client

A model found this in an independent test of the Java client.
With 20 kB/s from the leader and one follower, 811 and 974 of 1,000 appends stayed unknown. 1e01aa45 had none.

The client took a second slow link for a shared bottleneck, and stopped bypassing the first. It now concludes that only from more slow links than a shard tolerates faults.
The cost is one more partial copy of a large frame on a link that really is shared.

`SlowLinkTest.bypassesTwoSlowLinksOfFive` fails without the fix. In `client-stalls-on-two-slow-links`, no append stays unknown.
