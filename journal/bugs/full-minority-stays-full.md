# A minority that had filled its disk stayed full after a trim

The manual admitted that a full minority stores appends until no space is left, and a model reproduced it. 40 s after a trim of every record, that node was still full.
A follower cannot skip entries, and deletes a segment only after a snapshot, for which it had no space.

A leader now sends no entries to a follower below 25% of its reserve while the other voters are a majority. The leader decides, because only it knows whether the follower is needed.
After a trim or an expiry of keys, it saves a snapshot and has that follower fetch it (`TrimOffer`), at most every 10 s.

Leaders resume only at 75%, which leaves room for the backlog that they then send at once. I added that after the script had failed in two of five runs, but it then failed in one of three.
The cause was its helper, which rewrote the file with the free space in place: a node that read it meanwhile saw 77 GB, and resumed. The helper now replaces that file.

Cost: such a node is no copy of new writes from 25% on, instead of from 0, and must catch up before a majority that needs it commits. While it is paused, its leaders write a snapshot per trim or expiry.
A node that another program fills, or that had to catch up for a majority or after a full restart, can still reach 0, and then needs space or a wipe.

Tests: `DiskReserveScenarioTest.fullMinority*`. Script: `full-minority-stays-full-after-trim`.
