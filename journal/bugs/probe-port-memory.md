# A caller without a certificate exhausted a node's direct memory

A model found this, by an independent test of the limits and access control. Unfinished chunked requests on `probePort`, with one byte and a long extension per
chunk, stopped a TLS node's status.

Netty's aggregator retains the whole read buffer of each part of a body, and the budget counted only the part. `BodyAggregator` now copies a body into one heap
buffer and charges its capacity, on both ports. The probe port reads 1 KiB at a time, accepts bodies up to 1 KiB, and has its own budget of 16 MiB, so it cannot
take that of the HTTP port. The cost is one more copy of each body, which was not measured.

`HttpLimitsTest.retainsNoReadBufferForUnfinishedBody` and `tools/reproductions/run probe-port-exhausts-direct-memory` show it.
