package io.fencelog.raft;

/**
 * Slows a shard's appends for a follower that would otherwise never catch up. Every other phase limits them to a rate
 * above the peak workload's. Appends that it defers go out in the next phase, so while the follower still falls behind,
 * that phase gets a limit too. Nothing below the first rate is held back.
 */
final class AppendThrottle {
    private static final long PHASE_MILLIS = 250;

    /** 8 MiB/s with the default size of a chunk. */
    private static final long CHUNKS_PER_SECOND = 32;

    private final double bytesPerSecond;
    private boolean isLimited;
    private long phaseStartMillis;
    private long phaseBytes;

    /** The limit between two limited phases. */
    private double burstBytesPerSecond = Double.MAX_VALUE;

    private long intervalStartMillis;
    private long intervalBytes;

    AppendThrottle(int chunkBytes) {
        bytesPerSecond = (double) CHUNKS_PER_SECOND * chunkBytes;
    }

    /** @param isInsufficient whether a follower that needs the throttle falls behind despite it */
    void tick(long nowMillis, boolean isNeeded, boolean isInsufficient) {
        long intervalMillis = nowMillis - intervalStartMillis;
        if (!isNeeded || intervalMillis >= CatchUpTrend.FAILURE_INTERVAL_MILLIS) {
            if (!isNeeded) {
                burstBytesPerSecond = Double.MAX_VALUE;
            } else if (isInsufficient) {
                // The mean rate, for half of the time, about halves the throughput.
                double meanRate = intervalBytes * 1000.0 / intervalMillis;
                burstBytesPerSecond = Math.max(bytesPerSecond, Math.min(burstBytesPerSecond, meanRate));
            }
            intervalStartMillis = nowMillis;
            intervalBytes = 0;
        }
        if (nowMillis - phaseStartMillis >= PHASE_MILLIS) {
            isLimited = isNeeded && !isLimited;
            phaseStartMillis = nowMillis;
            phaseBytes = 0;
        }
    }

    void addAppendedBytes(int bytes) {
        phaseBytes += bytes;
        intervalBytes += bytes;
    }

    boolean isExceeded(long nowMillis) {
        double limit = isLimited ? bytesPerSecond : burstBytesPerSecond;
        return limit < Double.MAX_VALUE && phaseBytes * 1000.0 > (double) (nowMillis - phaseStartMillis) * limit;
    }
}
