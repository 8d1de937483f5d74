# Open: two of 100,000 seeds fail

A model ran the default seeds 1 to 100,000 on d9ae68b5. All pass but two, which repeat with `TRACE=info simulator/run SEED`. Neither cause is established, no fix was tried, and neither has been shown on real processes.

- **80925** violates `unlink-keeps-a-copy`: node 3 removes a WAL file that holds the only fsynced copy of an acknowledged idempotency key. Within the two seconds before, two of the shard's three replicas had installed snapshots,
  node 3 had saved two undecided entries to a file, and nodes had been killed. The check stops the run there, so it does not show whether the key is then lost.
- **63523** violates `replicas-converge`: a shard with one replica moves from node 3 to node 2, whose learner is still empty after 60 s. The leader keeps serving.
