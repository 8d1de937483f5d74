# Partly open: five waits had no bound

Models suspected these by reading the code. Four are fixed, each with a directed test. A model also showed the first on separate processes, in an independent test:
`crash-looping-node-blocks-restarted-majority` had no commit within 30 s.

| Wait | Cause | Fix | Cost | Test |
| --- | --- | --- | --- | --- |
| A bare majority waited for a peer that crashed at each start | Each process could report its WAL read for 60 s | The report names its process, and only the first three since the peer's last admission count | A peer that is restarted three times during that read counts as a fault | `WalReadReportTest` |
| A recovery never left a donor that sent no snapshot | That donor answered every probe | `LogCopier` changes the donor after 4 s without a transfer, and doubles that time | A snapshot that takes over 4 s to write is started on a second donor | `recoveryLeavesADonorThatSendsNoSnapshot` |
| A needed replica waited while only the donor's BULK connection failed | Chunks had no other connection | An urgent transfer without any reply moves to REPLICATION. A donor answers probes while it writes the snapshot, so that is not mistaken for a failure | Such chunks delay other shards' entries | `*WithoutTheBulkConnection` |
| A chunk that took over 2 s on CONTROL was fetched again forever | The donor's answers queued behind it, and it timed out | That time does not count | | `RecoveryDelayScenarioTest.neededDonor*` |

A first fix awaited only one start. A second model then lost a write beside one old disk, by restarting both other holders once during their read: `restart-during-wal-read-loses-write`.
Safety comes first, so a peer that crashes at each start now delays a bare majority by three of its starts, which can exceed 5 s.

**Open: a replica waits while its only donor cannot write a snapshot**, for example because another program has filled that disk. Freeing space ends the wait. A fix that sent the stored entries instead was undone:
a recovering replica holds them in memory until they commit, and 400 MB ended it with `OutOfMemoryError`. `donor-without-snapshot-exhausts-peer-heap` shows that, and with `--require-service` the wait.

`TransferEngine` also waited for a held credit that only a later line of its file could release. It now continues, by `CreditPendingException.isHeld`; `TransferEngineTest` shows that.

During read errors on the last copy of a segment, status named only `--abandon-gaps`. No node can tell a transient error from a permanent one, so it now names the repair of the disk first.
