# A result that ended with its own CRC32C hid a diverged leader

**Found by** a model that looked elsewhere for [the mistake in the votes on queries](leader-answers-query-alone.md).

**How it showed.** A diverged leader with a custom state machine returned 0 for an append, although both followers had computed 100.

**Cause.** Voters compared the CRC32C of results and messages. That CRC is the same for all values of one length that end with their own CRC32C.

**Fix.** From replicated format 4 on, `OutputHash` mixes every word of a result or message into the compared hash. Earlier entries replay by the CRC.

**Cost.** Two multiplications per 8 bytes of output. The hash is cumulative, so replicas with format 4 entries of an earlier development build of 0.5.0 can disagree after a restart. Data of every release is unaffected.

**Tests.** `OutputHashTest`, whose two cases of format 4 fail without the fix, and the script `checksummed-result-hides-divergence`.
