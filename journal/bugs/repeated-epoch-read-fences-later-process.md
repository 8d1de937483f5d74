# Open: a repeated read of the epoch fences a later process

A model found this, by an independent test of the clients. The reply to the first request of `fenceClient`, which reads the epoch, was lost. A process connected,
the read was repeated, and the call fenced that process.

No client can avoid that. In one run the process connects before the call, and must be fenced; in another it connects during the call, before any read is answered.
The caller receives the same replies in both. The call takes effect at one point between its start and its end, and a repeated *change* still fences no later
process. The code is unchanged, so a process is spared only if it connects after the call has read the epoch. No test in the repository shows it.
