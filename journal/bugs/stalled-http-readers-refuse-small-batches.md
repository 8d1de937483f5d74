# Stalled HTTP readers took the reserve of small calls

A model found this, by an independent test of the HTTP limits. While 125 consumers did not read their pages, every batch of 20 deposits and `/metrics` got 503.
No release had it.

`HttpConnection.limitResponse` judged a connection's share of the reserve without the response, so pages of 1.5 MB filled a reserve for connections with up to 64 KiB.
The response of a read now counts, except for metrics and status. While buffers are full, a page above 64 KiB gets 503.

`HttpLimitsTest.stalledReadersLeaveTheReserveToSmallBatches` and `tools/reproductions/run stalled-http-readers-refuse-small-batches` show it.
