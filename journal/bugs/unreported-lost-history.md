# Partly open: losses beyond the tolerated faults that nothing reported

A model found three cases in the manual, which admitted them. Two are fixed.

**The leader had trimmed the conflicting entries, and both histories used one term.** The holder of the lost entries could then compare only terms. But each term fence already holds its
leader's boot ID. From format 4 on, a snapshot keeps that ID for each term, at 16 bytes per term, and its receiver treats another ID as a conflict. Terms that a snapshot of an earlier format covers have none.

**The holder was untrusted, and installed a snapshot.** It dropped its tail unexamined, because it may be unable to apply it. It now looks for a reused term without applying anything, and saves the tail.

`ForkedTailScenarioTest.reusedTermIsDetectedWithoutDigests` shows both.

**Open: the lost entries lie after the holder's stored commit index, and the new history has other terms.** Let node 1 of three store an entry and crash. Either node 2 stored it too, so that it was
acknowledged, and was then rolled back; or node 2 never received it. All three disks are the same in both cases, and the second is an ordinary failure of a leader. Any report would therefore also fire
after most such failures. Only storing the commit index before each acknowledgement would separate them. That adds a second round of fsyncs to every write, for a report beyond the tolerated faults, and was
not built; see [forked-tails.md](../forked-tails.md). `tools/reproductions/run lost-tail-is-not-reported` is the expected failure.

A build that saved every replaced tail was tried. It passed that script in all six rounds, but failed the control of `uncommitted-tail-reported-as-lost-history`: the ordinary crash of a leader produced a `lost-history` file.
