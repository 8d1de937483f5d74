# A Resolve of large records exhausted the heap

A model found this in an independent test of limits. A restarted application resolved 320 records of 1 MiB at once, and one leader after another ended with
`OutOfMemoryError` on a heap of 256 MiB.

The search by sequence returned every entry of the range. Retried appends and Resolves of messages use the same read.

The search now ends with the entry that fills a page of 1 MiB, and the leader takes each page's verdicts before it reads the next. A record counts as trimmed
only within the range that a page covers. A retry with the same range and batch shares the reply of the lookup in progress.

Cost: a range of large records reads the segments' tables once per page. Calls with different batches no longer share a read.

Tests: `SequencePageTest`, `PagedVerdictsTest`. Script: `resolve-range-exhausts-heap`.
