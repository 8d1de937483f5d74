package io.fencelog.node.core;

/** Decides when periodic work is due. The first call is. */
public final class Interval {
    private final long periodMillis;
    private long dueMillis;

    public Interval(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    public long getRemainingMillis(long nowMillis) {
        return dueMillis - nowMillis;
    }

    /** Returns whether the period has passed, and if so starts the next one. */
    public boolean tryRestart(long nowMillis) {
        return tryRestart(nowMillis, 1);
    }

    /** As {@link #tryRestart(long)}, but the next period is {@code factor} times as long. */
    public boolean tryRestart(long nowMillis, int factor) {
        if (nowMillis < dueMillis) {
            return false;
        }
        dueMillis = nowMillis + factor * periodMillis;
        return true;
    }
}
