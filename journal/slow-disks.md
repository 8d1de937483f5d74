# A slow disk under a bare majority

## Problem

With a region down, every shard needs each of its three live replicas. In [the third national run](national-run.md#the-third-run), three machines had slow disks, leaders stepped down 235 times, and transfers waited for up to 64 s.
