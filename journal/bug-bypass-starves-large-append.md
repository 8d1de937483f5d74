# Open: a large append stays unknown on a shared slow link

A model found this in an independent test of the Java client. At 330 to 400 kB/s, 1 of 11 commands learned the verdict of its 1 MiB append. 1e01aa45 fails too.

The bypass of a slow link sends a second copy, and each request timeout another, so the copies share the link and none arrives in time.
The bypass stays, because without it one slow node stalls every call. Not tried yet: let progress replies extend the timeout of an upload.

Expected failure: `slow-link-bypass-starves-large-append`.
