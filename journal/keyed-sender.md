# A keyed append names its sender

**Problem.** In 0.5.0, a `FencelogClient` sent a linearizable `CheckSession` before each keyed append, so that [a fenced client](bugs/fenced-client-keyed-appends.md) sent no new payment.
Clients shared a check only until it was sent. With 1,000 clients on 40 shards they shared none: `production` made 1.00 checks per transfer, each with a forwarded call and a ReadIndex round.
A trial build that switched the check off every few seconds had a median of 15.8 ms instead of 30.1 on 12 shared processors, and 15 to 17% more capacity.

| Option | Verdict |
| --- | --- |
| Trust a check for some milliseconds | Not built: a fence would depend on a clock |
| Only the leader checks the session, in its applied state | As strong as 0.5.0, and it needs no new format. But an append that arrives while the fence is uncommitted would commit after it |
| The record carries the session, and apply checks it | Chosen. Once `fenceClient` has returned, nothing of the old process commits on a fenced shard. 0.5.0 let an append commit at any time after its check |

The session follows the idempotency key in the batch, where earlier readers ignore it. So no message changes, and forwarding and deferral keep it. It costs 10 bytes
and the client ID per record, which compression does not remove, and one lookup in the session table per replica, without an allocation. A tag precedes it, which leaves room for further optional fields.

## The three traps

- **A settled key keeps its verdict.** The first fix rejected this design because it "would refuse the retry of an append that may have committed". That holds only if the session is checked before the key. The leader looks the key up first.
- **A fence settles nothing**, so the successor can send the same key. The leader repeats apply's check for an absent key, before any other refusal. Otherwise a session from before a loss of history would get
  `HISTORY_LOST`, and could store its key as lost. That check also serves a shard that has yet to raise its format.
- **An earlier attempt may be in a lost history.** Without a loss, `FENCED` proves that no attempt of that session has committed or can. If the session was open when the shard lost history, the refusal says so,
  also once a successor has connected. A client that has sent an earlier attempt then reports `Unknown`. Only `DISK_FULL` shows that an attempt is in no log, as at the deadline.

**Wrong first version:** after any unanswered attempt, the client resolved the key, so that its pending append would get a verdict as in 0.5.0. A model's review showed the cost. An engine sends `payment-17` during a failover,
its replacement connects, and the old process makes that key never. The replacement can then not pay it, although no application has called `resolve`. Resolving only after a loss of history has the same fault, for every pending payment
of every client, because a recovery ends all sessions. So the client never resolves a key by itself, as it does not at the deadline, and a pending keyed append can now end with `FENCED`.

A deposed leader that has applied the fence answers `FENCED` for a key that another process has settled since. That is true of the attempt, and it is no verdict, so the leader takes no ReadIndex round for it.

Nodes still answer `CheckSession`, for the clients of wire version 4.

## Measurement

Two builds differed in this change, and in [one list](client-threads.md) of the client. They alternated twice on 11 processors of a busy machine, with `production` under TLS, reduced to 10,000 transfers/s, 400 clients and 100,000 accounts.
The medians were 55.9 and 26.9 ms with the check, and 42.8 and 14.2 ms without it. The machine's load fell between the pairs, so only their ratios count: 0.77 and 0.53. It was not measured by itself at full size on an idle machine.

## Checks

The simulator's keyed caller now also sends from sessions that fence each other. `FenceModel` reads the fences from the log, without the session table. The seven seeded bugs `sender-*` fail directed scenarios;
the two that were also tried on random seeds failed seeds 76 and 266.
