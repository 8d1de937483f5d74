# A diverged follower's key result survived a trim

A model found this in an independent test of divergence.
A follower computed a wrong result for a keyed record and crashed. After a trim and a snapshot install, it served that result as leader.

The comparison before an install passed the records that the donor had trimmed, but the key index keeps their results. `KeyComparison` now reads those records
from the follower's own segments, and the donor looks up each key. Fetching the keys again was not built: it scans the donor's whole run, and the follower may hold a needed copy.

An install takes one more round trip per 1,024 unchecked keys. A key that the donor lacks, or whose record the follower has compacted, is not compared.

`DivergenceScenarioTest.followerHaltsOnlyIfTheKeyOfATrimmedRecordHasAWrongResult` and `diverged-follower-survives-trim` show it.
