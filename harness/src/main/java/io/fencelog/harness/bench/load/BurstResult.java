package io.fencelog.harness.bench.load;

/** What became of the first request of each transfer of a burst. A refused transfer got no request ID. */
public record BurstResult(long committed, long never, long refused) {}
