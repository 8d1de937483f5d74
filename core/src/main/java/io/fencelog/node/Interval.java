package io.fencelog.node;

/** Decides when periodic work is due. The first call is. */
final class Interval {
    private final long periodMillis;
    private long dueMillis;

    Interval(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    long getRemainingMillis(long nowMillis) {
        return dueMillis - nowMillis;
    }

    /** Returns whether the period has passed, and if so starts the next one. */
    boolean tryRestart(long nowMillis) {
        if (nowMillis < dueMillis) {
            return false;
        }
        dueMillis = nowMillis + periodMillis;
        return true;
    }
}
