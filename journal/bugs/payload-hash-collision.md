# Partly open: a chosen payload passed as a key's repetition

A model found it, by an independent test of keys and credits. A repeated key with another payee and amount got `ok` and `credited: true`, although nobody paid that payee.

The index compared 48 bits of two CRCs. CRCs are linear, so two fixed masks gave a collision for every transfer. From format 4 on, an entry has 128 bits of SHA-256.
48 bits of it would have kept the layout, but a caller who chooses both payloads finds such a collision in about 2^24 steps. A flag in each entry selects the one
function that it is compared by. For an older entry, the leader reads the record and compares its digest.

What remains: an entry from before format 4 whose record is trimmed has only its CRCs, and nothing else of its payload exists. Let one cluster have paid P and another its collision Q.
Their entries are equal, and a request for P is a duplicate in the first and a mismatch in the second. An error in both would deny every honest retry of such a key its verdict. Neither pays again.

The cost is 10 bytes per key, a SHA-256 digest per keyed record on each replica, one disk read per repetition of an older key, and backup format 3. The throughput was not measured.

`PayloadCollisionScenarioTest` fails without the fix. On processes: `tools/reproductions/run payload-hash-collision-reports-credited`.

`tools/reproductions/run trimmed-key-accepts-crc-collision` shows the case that remains.
