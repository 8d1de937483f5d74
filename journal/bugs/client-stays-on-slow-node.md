# One slow link stalled a client

A model found it, by an independent test of the Java client. With 20 kB/s from the leader and fast links to the followers, 976 of 1,000 appends beside a replay ended unknown. No release had it.

Since [a part of a frame counts as a sign of life](client-on-slow-link.md), such a link never became silent. Now a link whose frame has been in transit for 150 ms, in either direction, is bypassed until its next whole message.
That needs another usable link, and no other link that was slow in the last 30 s: two slow links indicate a shared bottleneck. The same run now has no unknown append, and a median of 14 ms.

The cost: a shared bottleneck carries one more copy of the pending calls before the client recognizes it. The replay of 40 MB at 1 MB/s took 45 s. Two links that are slow independently are not bypassed.

`SlowLinkTest` fails without the fix. On processes: `tools/reproductions/run client-stays-on-one-slow-node`.
