# An outdated start of the key clock expired keys early

A model suspected this from the code, and another reproduced it in the simulator; it was not run on processes. The retention was set while all clocks were a year ahead, and one shard's leader
could not read the metadata, so its key clock did not start. The clocks were corrected, and the retention was removed and set to the same value. That leader missed both changes. During a second jump
it started its clock a year ahead, and a key that was seconds old got `KEY_EXPIRED`. That is no second payment, because an expired key cannot commit, but its verdict is lost, and the shard refuses new keys with a time.

`KeyExpiry.proposeExpiry` confirmed the cached retention by a linearizable read, but not the cached `keyClockStartMillis`. It now compares both. The cost is that such a leader expires nothing until its copy of the metadata is current.

`StaleRetentionScenarioTest.staleClockStartExpiresNoKey` fails without the fix.
