# Open: two slow links stall a Java client

A model found this in an independent test of the Java client.
With 20 kB/s from the leader and one follower, 811 and 974 of 1,000 appends stayed unknown. 1e01aa45 had none.

The client takes a second slow link for a shared bottleneck, and stops bypassing the first. A candidate is to assume that only when a majority of the links is slow.

Expected failure: `client-stalls-on-two-slow-links`.
