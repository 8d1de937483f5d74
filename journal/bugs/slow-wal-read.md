# One old disk and a slow WAL read lost a write

A model found it, by an independent test of the fix for [uneven restarts](uneven-restart.md). Three of five nodes stored a deposit, and one of them was rolled back.
All restarted, and the two other holders took 6 s to read their WAL. The deposit resolved as never.

A node accepted no peer until its storage was open, because its identity is stored there, so it looked like a node that is down. It now rejects each peer connection with a reason that the dialer records.
A bare majority waits for such a voter. More voters than that do not, because their answers outlast one old disk.

A disk that hangs in that read delays a bare majority by up to 60 s, after which its node counts as a fault.

`SlowWalReadTest` and `WalReadReportTest` show it. On processes: `tools/reproductions/run old-disk-and-slow-wal-read-lose-write`.
