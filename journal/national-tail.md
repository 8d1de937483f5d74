# What sets the tail of the national workload

## Question

[Three full runs](national-run.md) missed their waits, and none measured its machines beside the nodes. Which share of the slow seconds comes from the host, the disks, the network and the product?
Does a limited disk under a bare majority reproduce the third run's collapse? And what is the median at 25,000/s with the callers in the preferred region?
One machine has neither the processors for 300,000 transfers/s in three regions nor disks that fail separately. Nine servers and three generators are the smallest cluster with that layout.
