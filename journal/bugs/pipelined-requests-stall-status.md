# Pipelined requests stalled status

A model found this, by an independent test of the limits. With 1,000 pipelined status requests on each of 100 connections, status on another connection took
12 s and more.

The codec decoded and ran all requests of a socket read at once, even after their connection had become unwritable. `InputQueue` now passes the bytes on one request
at a time, stops at the connection's limits, and yields the thread after 0.1 ms. It queues bytes and not decoded requests, which are many times larger, and
charges them to the buffer budget. A connection that does not pipeline never waits in it.

`HttpLimitsTest.yieldsItsThreadBetweenPipelinedRequests` and `tools/reproductions/run pipelined-status-requests-stall-status` show it.
