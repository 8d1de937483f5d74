package io.fencelog.node.peer;

/**
 * When leaders may return to one peer. A node that is slow only while it leads would gain and lose them every few seconds,
 * so each fault that follows their return lengthens the next wait.
 */
final class LeaderReturn {
    private static final long RECURRENCE_WINDOW_MILLIS = 30_000;
    private static final long MAX_BACKOFF_MILLIS = 256_000;

    private long startMillis;
    private long backoffMillis;
    private boolean hasFaulted;

    long getStartMillis() {
        return startMillis;
    }

    void deferUntil(long millis) {
        startMillis = Math.max(startMillis, millis);
    }

    void restartBackoff(long nowMillis) {
        deferUntil(nowMillis + backoffMillis);
    }

    /** A fault before {@code startMillis} is not caused by leaders, and changes nothing. */
    void recordFault(long nowMillis, long minBackoffMillis) {
        if (nowMillis >= startMillis) {
            boolean recurrence = hasFaulted && nowMillis - startMillis < RECURRENCE_WINDOW_MILLIS;
            backoffMillis = recurrence ? Math.min(4 * backoffMillis + minBackoffMillis, MAX_BACKOFF_MILLIS) : 0;
            hasFaulted = true;
        }
    }

    /** A new process starts without the faults of the previous one. */
    void clearBackoff() {
        startMillis = 0;
        backoffMillis = 0;
        hasFaulted = false;
    }
}
