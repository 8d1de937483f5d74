# A backup of eight shards failed on a link of 1 MB/s

A model found it in an independent test. A backup of 50 MB transferred 105 MB and then failed with a timeout.

Eight chunks of 1 MiB were in flight whatever the bandwidth. Their calls timed out and were sent again, behind their own replies.
`FetchWindow` now starts with four, halves that number after a fetch of over 2 s, down to two, and adds one after a large chunk that took under 1 s, up to eight.
The same backup now succeeds with 51 MB on the link. The cost, not measured: fewer fetches overlap if all chunks are small or the round trip is long.
Chunks keep their size, so a minimum bandwidth remains.

Tests: `BackupScenarioTest.limitsChunksInFlightWhileFetchesAreSlow` and the script `backup-fails-on-slow-link`. Both fail without the fix.
