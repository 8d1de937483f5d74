# Open: the lookup of an abandoned key finds no verdict, instead of `HISTORY_LOST`

A model found this in an independent test of related fixes. `KeyRequests.lookUpKey` does not consult `KeyLossFilter`.

Expected failure: `lookup-reports-abandoned-key-as-absent`.
