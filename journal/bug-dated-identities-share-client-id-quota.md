# Open: TLS identities with eight hexadecimal digits share one quota of client IDs

A model found this in an independent test of related fixes. `GrowthFilter` takes them for generated names.

Expected failure: `dated-identities-share-client-id-quota`.
