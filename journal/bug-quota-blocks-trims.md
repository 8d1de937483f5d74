# Open: a user quota blocks trims

A model found this in an independent test of storage.
At a quota that `statvfs` does not show, no append got `DISK_FULL`. The WAL ran out of files, and every trim timed out.

The reserve is computed from `statvfs` alone. Not tried yet: treat a failed allocation as a measurement of the free space.

Expected failure: `exceeded-quota-blocks-trims`.
