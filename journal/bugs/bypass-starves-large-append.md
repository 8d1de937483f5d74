# A large append stayed unknown on a shared slow link

A model found this in an independent test of the Java client. At 330 to 400 kB/s, 1 of 11 commands learned the verdict of its 1 MiB append. 1e01aa45 fails too.

Copies of the append shared the link, so none arrived in time. They had three sources, and each has a fix:

- The bypass of a slow link sent one. Once the bottleneck proves to be shared, the client now aborts the bypassed connections, which drops their send buffers.
- Each request timeout sent one. That retry now queues behind the upload, on the same connection.
- Each copy delayed the progress replies of the others, so their nodes looked silent, which caused further copies. Beside a slow frame, silence now takes five times as long.

The cost: while one link has a slow frame, the client leaves a node that really is silent after 750 ms instead of 150.

`SlowLinkTest` has a test for each, which fails without the fixes. On processes: `slow-link-bypass-starves-large-append`.
