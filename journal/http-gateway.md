# HTTP gateway

## Problem

HTTP must carry 25,000 transfers/s, while status answers within 100 ms even if the node's loop is stuck. HTTP clients use
connection pools, so the requests of one session overtake each other, and a leader refuses a gap in the sequence.

## Decisions

Only the chosen options were built.

| Question | Options | Choice |
| --- | --- | --- |
| Threads | the node's loop, without a hand-off; separate threads | Two for connections, one to render status and metrics, one for work that may block. JSON then costs the loop nothing, and a stall is visible |
| Requests out of order | refuse them; a retry timer per request; a reorder buffer per session; one queue, resent in rounds sorted by sequence | The sorted queue. Independent timers settle about two requests of a random permutation per round, and a sorted round settles all. A reorder buffer cannot know what other nodes forwarded |
| Latency histograms | the Prometheus client's; atomic counters | Atomic counters, converted at scrape time, so that the loop shares no lock with a scrape |
| The status page's data | the browser calls every node; one node calls them all | One node. It needs no CORS, and works through one tunnel with one certificate |
| First status reply | open the port at once; render once first | Render first. On a new node, the first status took 27 ms and the first scrape 37 ms |

## Measurements

`benchmarks/http/run`: 5 nodes, 40 shards, 25,000 transfers/s and 2,500 reads/s, 12 s measured after a warm-up. The 32-core
machine was shared with builds and other clusters, so these figures are upper bounds. Times are in ms.

| Run | Load average | p50 | p99 | p99.9 | Slowest status, probe or scrape |
| --- | --- | --- | --- | --- | --- |
| Java client (`bench`, 1 million accounts, 10 s) | 32 | 1.9 | 7.0 | 14 | |
| HTTP to leaders, next on that cluster | 32 to 39 | 6.7 | 39 | 70 | 98 |
| the same again, with one node profiled for 4 s | 39 to 46 | 4.5 | 35 | 62 | 50 |
| HTTP to random nodes | 46 | 3.8 | 50 | 141 | 69 |
| HTTP to leaders, an earlier cluster, 4 generator threads instead of 8 | 63 | 68 | 671 | 911 | 111 |

Every transfer was posted, and the sampled balances were right. Two more runs on the earlier cluster were stopped before they
finished; in the first, cold nodes answered about 18,000 of 450,000 calls with 503.

HTTP sustains the rate, but its p99 was five to seven times the Java client's, against a goal of twice. These runs do not
separate the gateway from CPU contention or from the generator, and none was made on an idle machine. A
[later run](other-paths.md) met the goal.

The HTTP threads used 94 to 119 µs of CPU per request.
Of 423 profile samples on one node's HTTP threads, 37% were in `read`, `write` and `epoll_wait`, and 11% in Jackson.
One connection thread instead of two, and Netty's native epoll transport, [gained no time](side-path-isolation.md#http).

With four of five nodes paused, the fifth answered 16 calls with `NO_QUORUM` in 0.38 to 0.44 s, and later ones in 0.30 s.

## Bugs and wrong guesses

- A connection stopped reading after any response over 64 KiB. The write's listener was meant to resume reads, but Netty
  runs it before it marks the channel writable. A cluster test that reads a 1 MiB record found it.
- Netty's `HttpServerCodec` limits pipelining to 128 requests by default, fewer than one socket read can hold. The limit is
  now above the depth at which reading pauses.
- Readiness first required a leader for every shard. A halted shard has none on any node, so a load balancer would have
  dropped the whole cluster. Found by reading how status reports a halt.
- Checking `Origin` is not enough: an image request sends none, and a GET with `settle=` fences a request.
  `Sec-Fetch-Site` is checked too.
