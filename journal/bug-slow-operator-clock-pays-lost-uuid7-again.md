# Open: a lost UUIDv7 pays again if the operator's clock was behind during the recovery

A model found this in an independent test of related fixes. The generation's start comes from that clock.

Expected failure: `slow-operator-clock-pays-lost-uuid7-again`.
