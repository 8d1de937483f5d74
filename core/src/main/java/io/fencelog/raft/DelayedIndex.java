package io.fencelog.raft;

/** The value that a rising index had one to two intervals ago. */
final class DelayedIndex {
    private final long intervalMillis;
    private long sampleMillis;
    private long sampledIndex;
    private long delayedIndex;

    DelayedIndex(long intervalMillis) {
        this.intervalMillis = intervalMillis;
    }

    /** Returns whether an interval has ended. */
    boolean addSample(long index, long nowMillis) {
        if (nowMillis - sampleMillis < intervalMillis) {
            return false;
        }
        sampleMillis = nowMillis;
        delayedIndex = sampledIndex;
        sampledIndex = index;
        return true;
    }

    long getIndex() {
        return delayedIndex;
    }
}
