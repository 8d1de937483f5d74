# One read error retired the last copy of a segment

A model found this in an independent test of storage.
One failed read on a running node renamed an intact segment to `damaged_`. With no other replica, status reported its records as lost.

Nothing verified such a file again. A key run had the same mistake, until the next start. A snapshot did not: it is written again from memory.

Now a node verifies both again, after 1 s and then at intervals of up to 30 s, from the step that failed. A run that passes returns to service.
A segment that passes fills the gap as a peer would, also after a restart, if its replica is trusted and in the same incarnation and generation.
An open segment is sealed before it is set aside, since only its writer has its index. Repeating the read at once would not have covered an outage of seconds.

Cost: permanent damage takes one more read per interval. The import needs space above the reserve.
A replica that is untrusted, as after a restart that needed the segment for replay, still depends on its peers.

Tests: `ReadErrorTest.recordsReturnOnceReadErrorsEnd` and `keysReturnOnceReadErrorsEnd`. Script: `transient-read-error-retires-last-segment`.
