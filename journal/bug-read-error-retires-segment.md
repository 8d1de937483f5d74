# Open: one read error retires the last copy of a segment

A model found this in an independent test of storage.
One failed read on a running node renamed an intact segment to `damaged_`. With no other replica, status reported its records as lost.

Nothing verifies such a file again. Not tried yet: import its intact blocks when no peer can fill the gap.

Expected failure: `transient-read-error-retires-last-segment`.
