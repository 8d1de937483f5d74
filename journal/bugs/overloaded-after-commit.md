# A committed HTTP batch was answered as not executed

Models found this, by independent tests of the clients and of the limits. Batches that were pipelined behind a waiting poll committed, and then got the 503
`OVERLOADED` that means "nothing was written". After nine oversized chunked bodies, every batch on a connection did.

`HttpConnection.completeSlot` replaced any response over 4 KiB while buffers were full, on the assumption that only reads are so large. And `BodyAggregator` never
released the bytes of a chunked body that it refused with 413, so the buffers stayed full.

Full buffers now refuse a write only before it runs. Its response is kept, unless the reserve of a quarter beyond `maxTotalBufferBytes` is used up too; the answer
is then `UNAVAILABLE`, which is no verdict. That reserve also bounds the 64 KiB that each connection could hold beyond the limit, up to 1 GiB in all. Once it is
used up, only bodies up to 1 KiB are accepted. `ReplyQueue` replaces only pages and query results, so it needed no change.

`HttpLimitsTest` shows it, as do `tools/reproductions/run http-batch-overloaded-after-commit`, `http-chunked-413-leaks-buffer-budget` and
`oversized-chunked-body-leaks-buffer-budget`.
