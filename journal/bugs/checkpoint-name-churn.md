# A plain raise of a checkpoint was refused after many consumer names

A model found this, by an independent test of keys and credits. After 2,048 other consumers had registered and deleted their checkpoints, raising one that was never
deleted or lowered got 428.

`CheckpointChanges` evicted the least recently changed name, registered or not, and then assumed that every unknown name had been reset. It now evicts only deleted
names, into a Bloom filter of 32 KiB that snapshots hold from format 4 on. Churn therefore never affects a registered consumer.

Bounded memory cannot tell every new name from every deleted one. By calculation, a new name is mistaken for a deleted one, and needs a `readIndex`, with a
probability of 0.04% after 10,000 evicted names and 38% after 100,000. The error is always a refusal.

`CheckpointChurnTest` and `tools/reproductions/run checkpoint-raise-refused-after-name-churn` show it.
