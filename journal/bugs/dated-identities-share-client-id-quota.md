# TLS identities with eight hexadecimal digits shared one quota of client IDs

A model found this in an independent test of related fixes: `loader-20270109` and `importer-20270109` locked out `shop-20270109`. `GrowthFilter` took those names for generated ones.
Reading showed a second guess: the ID `shop-2` of the identity `shop-2` counted against the quota of `shop`.

With TLS, the certificate proves the name before the dot, so nothing is guessed. IDs without a dot are limited only once they fill a quota, and only an admin can take more than one.
The cost: an admin's IDs with a generated name before the dot are no longer limited below 90% of the state limit, as in 1e01aa45.

Test: `SecureClusterTest.identitiesThatResembleEachOtherShareNoQuota`. Script: `dated-identities-share-client-id-quota`.

## Without TLS, no rule exists

`dotted-client-ids-exhaust-state-limit --letters` stays open. Take two runs with the same requests, each from a new process on one host, with the IDs `NAME.worker` for N different names of letters.
In the first, one faulty application drew all names at random. In the second, it drew all but the last, which is another application's. The node sees the same bytes.
It must admit the last ID in the second run for every N, and so in the first too. Client IDs are never deleted, so that would exhaust the heap.

A limit on the number of names [was tried](shared-resources.md), and refused honest ones earlier. A quota per connection or per suffix would pass the script, but not a process per payment or a random suffix.
The guess for numbers, UUIDs and ULIDs remains without TLS, where it catches the usual mistakes. With TLS, such a caller gets `FORBIDDEN`.
