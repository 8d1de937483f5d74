# Open: a lone replay mismatch is forgotten

A model found this in an independent test of divergence.
One of three running nodes of five had stored a wrong result. It did not halt, saved a snapshot and restarted, and later served that result.

A halt needs a majority without a mismatch, and the mismatch is only in memory. Not tried yet: save no snapshot until it is decided.

Expected failure: `lone-replay-mismatch-serves-wrong-result`.
