# A diverged leader delivered messages that the majority never sent

A model found this in the manual, which admitted it. A leader with a flipped bit in a balance paid the payee of a transfer that the majority refused.
`diverged-leader-delivers-wrong-message` shows it on real processes, with a machine whose results agree and whose messages differ.

`PairSender` transmitted a message as soon as the leader had applied its record. It now transmits only through the pair number that a majority has confirmed,
by the mechanism that [holds replies](diverged-leader-answers.md). The reported hash now covers the outbox too, because equal results do not imply equal messages.
A confirmation that expires is requested again, and a new leader confirms the outbox that it inherits.

A delivery takes one more round trip between nodes, and the followers' apply. That was not timed. A bare majority with one diverged replica delivers nothing. No stored format changes.

All four cases of `MessageConfirmationScenarioTest` failed without the fix. `FlippedBitTest` required the wrong credit and its repair; it now requires a clean audit.
Data of earlier releases can still need that repair, so `DisplacedCreditScenarioTest` and the random seeds keep their assertions, and release the messages through `WrongResults.releaseUnconfirmedMessages`.

[Rebuilt messages](leader-rebuilds-messages-alone.md) and [copied states](copy-confirms-its-donor.md) have their own entries.
