# Open: status does not report an unaccepted loss of keys

A model found this in an independent test of related fixes. Only `KeyLossFilter` reads the losses.

Expected failure: `key-loss-is-absent-from-status`.
