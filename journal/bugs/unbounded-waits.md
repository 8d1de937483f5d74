# Partly open: five waits had no bound

Models suspected these by reading the code. Two have their own entries: [a peer that crashes at each start](restarts-during-wal-read.md), which is partly open,
and [a donor that cannot write a snapshot](donor-without-snapshot.md).

| Wait | Cause | Fix | Cost | Test |
| --- | --- | --- | --- | --- |
| A recovery never left a donor that sent no snapshot | That donor answered every probe | `LogCopier` changes the donor after 4 s without a transfer, and doubles that time | A snapshot that takes over 4 s to write is started on a second donor | `recoveryLeavesADonorThatSendsNoSnapshot` |
| A needed replica waited while only the donor's BULK connection failed | Chunks had no other connection | An urgent transfer without any reply moves to REPLICATION. A donor answers probes while it writes the snapshot, so that is not mistaken for a failure | Such chunks delay other shards' entries | `*WithoutTheBulkConnection` |
| A chunk that took over 2 s on CONTROL was fetched again forever | The donor's answers queued behind it, and it timed out | That time does not count | | `RecoveryDelayScenarioTest.neededDonor*` |

`TransferEngine` also waited for a held credit that only a later line of its file could release. It now continues, by `CreditPendingException.isHeld`; `TransferEngineTest` shows that.

During read errors on the last copy of a segment, status named only `--abandon-gaps`. No node can tell a transient error from a permanent one, so it now names the repair of the disk first.
