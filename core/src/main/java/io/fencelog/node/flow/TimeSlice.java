package io.fencelog.node.flow;

import io.fencelog.protocol.TimeSource;

/**
 * The time that one kind of work may take in a loop iteration. Work that did not fit gets half as long as it then waited,
 * so it keeps a share of a loop that other work saturates.
 */
public final class TimeSlice {
    /** All slices of an iteration together stay below the shortest failure timeout. */
    public static final long MAX_NANOS = 5_000_000;

    /** A client connection delivers this many calls per iteration at least, and between two readings of the clock. */
    public static final int INPUTS_PER_CHECK = 32;

    private final TimeSource time;
    private final long minNanos;
    private final long maxNanos;
    private long deadlineNanos;
    private long waitStartNanos;
    private boolean isWaiting;

    public TimeSlice(TimeSource time, long minNanos) {
        this(time, minNanos, MAX_NANOS);
    }

    public TimeSlice(TimeSource time, long minNanos, long maxNanos) {
        this.time = time;
        this.minNanos = minNanos;
        this.maxNanos = maxNanos;
    }

    /** Starts the slice of this iteration, and returns the current time. */
    public long start() {
        long nowNanos = time.getMonotonicNanos();
        long shareNanos = isWaiting ? Math.min((nowNanos - waitStartNanos) / 2, maxNanos) : 0;
        deadlineNanos = nowNanos + Math.max(minNanos, shareNanos);
        return nowNanos;
    }

    public boolean isOver() {
        return time.getMonotonicNanos() >= deadlineNanos;
    }

    public void finish(boolean hasRemainingWork) {
        isWaiting = hasRemainingWork;
        if (hasRemainingWork) {
            waitStartNanos = time.getMonotonicNanos();
        }
    }

    /** Shortens the slice by the time that its work will take in a later step. */
    void chargeNanos(long nanos) {
        deadlineNanos -= nanos;
    }
}
