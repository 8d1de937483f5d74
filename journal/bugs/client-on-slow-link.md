# Retries saturated a client's slow link

A model found it, by an independent test of the clients. At 1 MB/s, a replay of 40 shards stopped for good. At 500 kB/s, a committed append of 1 MiB stayed unknown.

The client took a frame in transit for silence, and a queued page for a lost one. Each retry added a copy to the same link. Now a part of a frame counts as a sign of life, and a node reports every 50 ms that it is receiving one.
On a connection that delivers partial frames, a page read times out only when a later ping has returned. The replay of 40 MB now takes 43 s.

The cost: such a read can outlast its deadline. An append that needs longer than the request timeout is still sent again, so a slower link needs a higher `requestTimeout`.

`DelayedReadTest` and `SlowUploadTest` fail without the fix. On processes: `tools/reproductions/run subscription-stalls-on-slow-link large-append-stays-unknown-on-slow-link`.
