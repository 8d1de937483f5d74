# Threads for the client's callbacks

The default executor was a `ForkJoinPool`, which starts a thread for each one that blocks in `join`. 5,000 callbacks that each
waited for another call started 4,971 threads, because the results that they waited for were queued behind the other callbacks.

| option | result |
| --- | --- |
| Cap the pool | Deadlock: all threads wait for results that only they can deliver |
| Let a waiting thread run queued tasks | The stack grows with the number of callbacks, and `allOf` cannot be intercepted |
| Complete futures on the I/O thread | One blocking callback stops the client |
| One pool per nesting depth | Chosen |

A call remembers the callback that made it. If that callback, or one further up, is still running when the result arrives, the
result goes to the next pool. A chain of callbacks that never blocks stays in the first one.

Callbacks can also wait for a future that another thread started, which no depth reveals. So a pool with queued tasks and no
progress gets a spare thread after 100 ms, another 200 ms later, and so on: 34 threads in the first minute. Spare threads take the
newest and the oldest tasks in turn.

## Cost

`TransportBenchmark 4 10000 pool`, in thousands of records a second; six alternating runs on a shared machine:

| version | runs |
| --- | --- |
| 0.3.0 | 926, 958, 615, 774, 714, 679 |
| with these pools | 506, 627, 862, 492, 886, 476 |

The median is a quarter lower, and the ranges overlap. The runs include all other changes to the client since 0.3.0. The likely
cause, not yet traced, is the second queue from which spare threads take their tasks.
