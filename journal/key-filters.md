# Two filters per replica instead of one per run

## Problem

0.5.0 tested a random key against one Bloom filter per run. The filters took 2.5 bytes per key on the heap, so the default heap held those of 51 million keys. Each further run then
cost every new key a page read, on the one reader of its shard. The group tables grew on the heap without a limit.

## Decision

One filter outside the heap covers the recent runs of a replica, and one file the older ones. Both derive from the runs, whose format is unchanged.
