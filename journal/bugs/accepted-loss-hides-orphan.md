# An accepted loss hid a later orphan

A model found this by an independent test of recovery. After `ledger accept-losses`, a second recovery regained the accepted orphan's transfer, and orphaned another of the same amount. The audit passed with 1250 too much.

An accepted loss held only a count and a difference, and neither changed. It now also holds a hash of the orphans' generations and pair numbers. If that differs, the audit reports a violation and lists the pair's orphans.

It costs 8 bytes per accepted loss, and two calls per such pair in each audit.

`RepeatedRecoveryTest.acceptedLossHidesNoLaterOrphanOfTheSameAmount` shows it, as does `tools/reproductions/run accepted-loss-hides-later-orphan`.
