# Open: an uncommitted tail is reported as lost history

A model found this in an independent test of recoveries. After a `confirm-copy` without a loss, a deposed leader saved its uncommitted tail as lost history, and the caller's retry got `HISTORY_LOST`.

A returning node now saves every tail that a later generation replaces. That rule stays, because without it acknowledged records were deleted.
Not tried yet: skip entries that the kept prefix proves to be uncommitted.

Expected failure: `uncommitted-tail-reported-as-lost-history`.
