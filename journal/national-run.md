# The national workload at full size

## Question

[Short runs](regions-first-run.md) carried 300,000 keyed transfers/s on nine 8-core machines with 12 million accounts, and never showed an outage itself.
What limits `national` at its full size: 200 million accounts, eleven minutes with retention, a region cut off for five of them, and its return?
One machine has neither the processors nor the separate failures. Nine servers and three generators are the smallest cluster with that layout.
