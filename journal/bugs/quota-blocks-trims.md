# A user quota blocked trims

A model found this in an independent test of storage.
At a quota that `statvfs` does not show, no append got `DISK_FULL`. The WAL ran out of files, and every trim timed out.

The reserve was computed from `statvfs` alone. Now `QuotaDisk` takes a write that fails despite free space as a measurement of zero, and counts growth and deletions from there.
No reserve is left by then, and a trim needs a snapshot, so the WAL's pool shrinks from 7 files to 4. Only a write can show that the quota was raised,
so a node that is full by this count extends a temporary file at intervals of 1 to 16 s.

A preallocated file of the reserve's size was not tried: every node would write 512 MiB more.

Cost: a write may fail and be repeated while the temporary file exists. The count does not outlast a restart. When a node first meets the quota, a trim has only those three files,
96 MiB with the default heap, for its snapshot.

Tests: `DiskSpaceTest.trimFreesSpaceAtHiddenQuota` and `detectsThatHiddenQuotaWasRaised`. Script: `exceeded-quota-blocks-trims`.
