# Closing lost outcomes or never returned

Models found it, by independent tests of the clients. `close` dropped keyed appends, and returned before futures were complete. A transport's `close` never returned while a client kept appending.
A future behind blocked callbacks stayed pending afterwards.

Closing counted only the records of sessions, and only on the I/O thread. A closing transport still accepted appends, and nothing added spare callback threads after it had stopped.
Now it refuses new appends, waits for keyed ones, and counts each outcome until its callbacks have run. The I/O thread watches the callback pools until their queues are empty. `abandon` cancels keyed appends too.

A callback may wait for the closing thread, so the last wait ends when no callback finishes within the deadline. That delay is the cost, with two or four atomic updates per append, which were not measured.

`CloseTest` fails without the fix. On processes: `tools/reproductions/run client-close-drops-keyed-appends client-close-returns-before-outcomes transport-close-hangs-under-load future-never-completes-after-close`.
