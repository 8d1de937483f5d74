# The I/O threads of a transport, and batches of keyed calls

**Problem.** A transport was one thread, which took 7 to 10 µs per keyed transfer with the callbacks of `bench`. A process that sends 300,000 per second had to create several transports and divide its calls, as `bench` does.

## Where the thread's time goes

One profile at 64,000 keyed transfers per second through 64 clients, on 8 shared processors, with 1,463 samples:

| share | work |
| --- | --- |
| 25% | writing and polling the sockets |
| 18% | completing futures, with the callbacks of `bench` |
| 17% | routing and encoding the calls, and their timers |
| 7% | decoding the replies |
| 6% | the hash map of pending keyed appends, which is now a linked list |
| 4% | adding the [sender](keyed-sender.md) to the record |

The rest is flat, as [before](client-backlog.md#the-cost-of-a-transfer). No saving there could triple the rate.

## Threads

| Option | Verdict |
| --- | --- |
| One core, with sockets and TLS on further threads | Not built: it frees a quarter of the thread, and adds two hand-offs to each call |
| One core per thread, and a client's shards spread over them | Not built: a client's fence, close and reads would span threads |
| One core per thread; a client stays on one, and the transport's own calls go by shard | Chosen. `client.core` does not change, and a shard's calls keep their order and their frames |

So one `FencelogClient` still uses one thread, and so does one hot shard. Each thread adds a connection to each node, with a window of its own, so the default stays 1.
`close` blocks on no I/O thread of its transport: two callbacks that closed it at once would wait for each other.

[A later entry](keyed-batches.md#the-client-alone) has the rate of several threads. The gain of the linked list was not measured. `TransportBenchmark` takes the number of threads as its last argument.

## Batches of keyed calls: not built

They were [built later](keyed-batches.md). The plan was one call for all keyed appends of a shard and iteration. A profile of three event loops at 80,000 keyed transfers per second, with the optimizing compiler and 6,663 samples, bounds its gain:

| share of the loop | work | a batch would save |
| --- | --- | --- |
| 4 to 5% | decoding, authorizing, queueing and answering a call | most of it, at many records per shard and iteration |
| 2% | validation, with the key's digest | nothing; another thread could do it |
| 8% | the key's reservation and lookup | little, since each key is a cache miss of its own |
| 42% | applying entries, of which 3% is the payload's digest and 2% the check of the sender | nothing |

At 25,000 per second on 40 shards, a batch would have one record. It would also need a verdict or a failure per record in replies, retries and forwarding. Apply and credits are the larger gap.

**Wrong guess:** that SHA-256 was the next target. It took 16% in a first profile, whose nodes ran without the optimizing compiler, and so without the processor's SHA instructions. `cluster up` selects that on few processors.
