package io.fencelog.replica.core;

import io.fencelog.protocol.Membership;

/** The wall-clock time that leaders write into entries. */
public interface TimestampSource {
    /** The time until a majority of the voters has sent a heartbeat. */
    long UNKNOWN = Long.MIN_VALUE;

    /** Returns a time near the median of the voters' clocks, or {@link #UNKNOWN}. */
    long findTimestampMillis(Membership membership);
}
