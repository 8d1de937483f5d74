package io.fencelog.raft;

/** Tells a leader whether a follower that fell behind the log cache gains on the end of the log. */
final class CatchUpTrend {
    private static final long SAMPLE_INTERVAL_MILLIS = 1000;

    /** A slow follower gains in bursts, so only a longer interval shows that it cannot catch up. */
    static final long FAILURE_INTERVAL_MILLIS = 5000;

    private long sampleMillis;
    private long sampledMatchIndex;
    private long sampledLag = Long.MAX_VALUE;
    private long intervalStartMillis;
    private long intervalStartLag = Long.MAX_VALUE;
    private boolean isFailing;
    private boolean hasLost;
    private boolean isProgressing;

    /** {@code isReplicating} is false while the follower fetches a snapshot, which slower appends would not speed up. */
    void addSample(long nowMillis, boolean isReplicating, long matchIndex, long lastIndex) {
        if (nowMillis - sampleMillis < SAMPLE_INTERVAL_MILLIS) {
            return;
        }
        long lag = isReplicating ? lastIndex - matchIndex : Long.MAX_VALUE;
        hasLost |= isReplicating && lag >= sampledLag;
        if (hasLost
                && isReplicating
                && (intervalStartLag == Long.MAX_VALUE || nowMillis - intervalStartMillis >= FAILURE_INTERVAL_MILLIS)) {
            isFailing = lag >= intervalStartLag;
            intervalStartMillis = nowMillis;
            intervalStartLag = lag;
        }
        isProgressing = isReplicating && matchIndex > sampledMatchIndex;
        sampleMillis = nowMillis;
        sampledMatchIndex = matchIndex;
        sampledLag = lag;
    }

    /** Stays true while the follower gains, because it gains only through the throttle. */
    boolean needsThrottle() {
        return hasLost && isProgressing;
    }

    boolean isFailing() {
        return isFailing;
    }
}
