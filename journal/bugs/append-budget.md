# The client's buffer miscounted records

Models found it, by independent tests of the clients. A keyed backlog exhausted a heap of 256 MiB within the default `maxBufferedBytes`. A record larger than that limit got the retriable `OVERLOADED` for good.

A keyed append was charged only its encoded length, although it has its own call, timer and future. It now takes 768 bytes more, which is an estimate. A record that cannot fit the empty buffer throws `IllegalArgumentException`.

The cost: 64 MiB hold about 80,000 keyed transfers. `CallFailureTest` fails without the fix. On processes: `tools/reproductions/run keyed-backlog-exhausts-client-heap oversized-append-is-retriable`.
