# Replaying a file of payments

After a restore, the shards stay closed until the lost payments are replayed. The manual had operators send each after the credit of the one before, which is about 200/s. Four seconds at 150,000/s would take 50 minutes.

| Option | Judgement |
| --- | --- |
| The file's order, pipelined | A payment can overtake the credit that funds it, so it needs the retries anyway |
| Several payments of one payer at once | A later one can take the funds of an earlier one, whose payee would have returned them. Then neither settles |
| **One at a time for each payer, and 2,048 payers at once** | Built. A replay without funds stays unsettled, and other payers only add to a balance. So the earliest unsettled line always gets its funds |

A payer without funds backs off exponentially, and starts again at 4 ms when a line that pays it settles.

`benchmarks/replay-file.sh` on five nodes with 40 closed shards; single runs on 11 processors of a busy machine:

| Payers | Lines | Time | Rate |
| --- | --- | --- | --- |
| Uniform; half of the lines are deposits | 600,001 | 20.4 s, after about 5 s to start and parse | 29,400/s |
| Zipf 0.99; the busiest has 5,126 lines | 200,000 | 27.1 s | 7,400/s |
| Uniform, in the whole drill: restored from a followed directory that had at most the first tenth; 14 processors | 400,000 | 11.5 s, after 4.6 s | 34,800/s |
| The same drill with a later build | 400,001 | 12.5 s, after 5.5 s | 32,000/s |

The second misses the goal of 20,000/s. It is 5.3 ms for each line of the busiest payer: an fsync of the audit log, a commit and a confirmation in sequence. To go faster, one call would have to carry a payer's lines in order, and stop at the first that lacks funds.
