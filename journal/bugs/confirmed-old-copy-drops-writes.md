# A confirmed copy of 0.4.0 dropped an acknowledged write

A model found it, by an independent test of the fix that treats the earlier terms in a tail of 0.4.0 as late. All directories were copied during an election, and `confirm-copy` dropped a deposit that each of them held.

A vote raises the stored term, so every entry before it was assumed to be late. `KeptPrefix` now counts such entries if every voter is surveyed, and every log with a later term holds them.
No voter without them can then be elected. An acknowledged entry always passes, because each later leader has it. The runs in a replica's status have the new field `lateAssumed`.

That proof needs directories from one instant. If those of 0.4.0 are from different times, nothing in them tells the two cases apart.

`KeptPrefixTest` shows it. On processes: `tools/reproductions/run confirm-copy-of-old-release-drops-writes`.
