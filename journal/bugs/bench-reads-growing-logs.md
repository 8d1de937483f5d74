# Bench reported credits as lost while they were in transit

An overloaded run with random keys ended with 340,564 unsettled transfers and 109 `LEDGER` violations, "a posted transfer was never
credited". A later `ledger audit` found nothing uncredited.

## Cause

The fault was bench's. After its 60 s for pending transfers, it stopped the senders that use sessions, but not the repetitions of
keyed transfers, which go through another transport. Abandoning the clients even turned every pending transfer into such a repetition.
Bench then waited for the credits of the transfers so far, closed its transports, which waits until their backlog has committed,
and read the pair counters at once. The credits of the last commits were still in transit.

`BenchRunTest.reportsNoLostCreditWhenKeyedTransfersAreStillPendingAtTheEnd` ends a run with a backlog behind slow disks. Without the fix,
it had 167 such violations, and the three examples had all committed in the same millisecond, 11 s after the load's end.

## Fix

The check is unchanged. Bench stops the repetitions and closes the transports of the writers first. An abandoned request can still commit
from a node's queue or an uncommitted entry, so bench then waits until no log has grown for 2 s. Only then does it wait for the credits.

Exempting the transfers that were unsettled would have been simpler, but overload is where a lost credit is most likely.
