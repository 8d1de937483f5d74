# Open: a minority that has filled its disk stays full after a trim

The manual admits that a full minority stores appends until no space is left, and a model reproduced it. 40 s after a trim of every record, that node was still full.

A follower cannot skip entries, and deletes a segment only after a snapshot, for which it has no space.
Not tried yet: below 25% of the reserve, stop storing entries that no majority needs, and fetch a snapshot once the leader has trimmed.

Expected failure: `full-minority-stays-full-after-trim`.
