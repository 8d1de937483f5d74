# Open: a diverged follower's key result survives a trim

A model found this in an independent test of divergence.
A follower computed a wrong result for a keyed record and crashed. After a trim and a snapshot install, it served that result as leader.

The comparison before an install passes records that the donor has trimmed, but the key index keeps their results. Not tried yet: fetch the keys after the last checked hash again.

Expected failure: `diverged-follower-survives-trim`.
