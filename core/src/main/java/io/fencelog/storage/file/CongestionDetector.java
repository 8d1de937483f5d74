package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;

/**
 * Finds the part of their rates that deferrable writes may keep, from the time that commits wait for the disk. The factor falls while
 * that wait lasts, and grows back slowly. Every node on a disk sees the same waits, so they yield together without sharing any state.
 * See journal/slow-disks.md. One thread adds samples, and any thread may read the results.
 */
final class CongestionDetector {
    /** Leaves snapshots a quarter of the WAL's rate, which bounds the log that a restart replays. */
    static final double MIN_FACTOR = 1.0 / 16;

    private static final long WINDOW_NANOS = 200_000_000;

    /** The disk is congested if commits wait for longer than this plus {@link #WAIT_TO_BASE_RATIO} times the base latency. */
    private static final double TOLERANCE_NANOS = 6e6;

    private static final int WAIT_TO_BASE_RATIO = 3;
    private static final double WEAKEST_REDUCTION = 0.7;
    private static final double STRONGEST_REDUCTION = 0.25;
    private static final double DOUBLING_NANOS = 2e9;

    /** A disk that has become slower for good has a new base latency after one to two of these periods. */
    private static final long BASE_PERIOD_NANOS = 300_000_000_000L;

    private final TimeSource time;
    private volatile Reduction reduction;
    private long windowStartNanos;
    private int sampleCount;
    private double latencySumNanos;
    private double squaredLatencySum;
    private double previousWaitNanos;
    private volatile double excessWaitNanos;
    private long periodStartNanos;
    private double baseNanos = Double.POSITIVE_INFINITY;
    private double nextBaseNanos = Double.POSITIVE_INFINITY;

    private record Reduction(double factor, long nanos) {}

    CongestionDetector(TimeSource time) {
        this.time = time;
        windowStartNanos = time.getMonotonicNanos();
        periodStartNanos = windowStartNanos;
        reduction = new Reduction(1, windowStartNanos);
    }

    /** Returns a value from {@link #MIN_FACTOR} to 1. */
    double getFactor() {
        Reduction last = reduction;
        return Math.min(
                1, last.factor * Math.pow(2, Math.max(0, time.getMonotonicNanos() - last.nanos) / DOUBLING_NANOS));
    }

    /** Returns how much longer than usual commits waited for an fsync in the last window. */
    double getExcessWaitMillis() {
        return excessWaitNanos / 1e6;
    }

    /** {@code latencyNanos} is the duration of one write and fsync of the WAL, less the time for its own bytes. */
    void addSample(long latencyNanos) {
        sampleCount++;
        latencySumNanos += (double) latencyNanos;
        squaredLatencySum += (double) latencyNanos * latencyNanos;
        long nowNanos = time.getMonotonicNanos();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(nowNanos);
        }
    }

    private void endWindow(long nowNanos) {
        updateBase(latencySumNanos / sampleCount, nowNanos);
        // An fsync delays the commits that arrive during it, so its weight is its duration.
        double waitNanos = squaredLatencySum / (double) (nowNanos - windowStartNanos);
        // One slow fsync is noise, and affects one window.
        double lastingWaitNanos = Math.min(waitNanos, previousWaitNanos);
        double limitNanos = TOLERANCE_NANOS + WAIT_TO_BASE_RATIO * baseNanos;
        if (lastingWaitNanos > limitNanos) {
            double share = Math.max(STRONGEST_REDUCTION, Math.min(WEAKEST_REDUCTION, limitNanos / lastingWaitNanos));
            reduction = new Reduction(Math.max(MIN_FACTOR, share * getFactor()), nowNanos);
        }
        excessWaitNanos = Math.max(0, waitNanos - baseNanos);
        previousWaitNanos = waitNanos;
        windowStartNanos = nowNanos;
        sampleCount = 0;
        latencySumNanos = 0;
        squaredLatencySum = 0;
    }

    private void updateBase(double meanNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            baseNanos = nextBaseNanos;
            nextBaseNanos = Double.POSITIVE_INFINITY;
        }
        baseNanos = Math.min(baseNanos, meanNanos);
        nextBaseNanos = Math.min(nextBaseNanos, meanNanos);
    }
}
