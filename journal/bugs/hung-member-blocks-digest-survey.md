# A member with a hung disk stalled a replica that had a tail from 0.4.0

**Found by** seeds 19545 and 20500 of the simulator's default mix, on cd3b9e24 with three other fixes.

**How it showed.** Of three replicas, one had a hung disk, so the shard needed a second that was recovering and had to install a snapshot. That one had a tail of replicated format 1 or 2,
which [no snapshot decides](two-failing-seeds.md), and the donor had trimmed those entries. Writes did not resume while the disk hung.

**Cause.** `DigestSurvey` waited for every member that was alive. A member whose disk hangs sends heartbeats, but never reads the digest.

**Fix.** After 2 s without an answer, a member counts as down. The replica then stores the tail's keys and saves it to a file, as it does beside a stopped member.
It still waits if the entries may fill a gap of all other members.

**Test.** `TrimmedTailScenarioTest.writesResumeBesideAMemberThatGivesNoDigest` fails without the fix.
