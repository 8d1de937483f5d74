package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;

/**
 * Gives background work the disk time that commits leave. Its share shrinks with each slow fsync of the write-ahead log,
 * and grows again with time. Thread-safe, with one thread that calls {@link #onFrameSynced}.
 */
public final class DiskPacer {
    /** Keeps snapshots, catch-up and compaction progressing on a saturated disk. */
    static final double MIN_SHARE = 0.1;

    private static final double REDUCTION_FACTOR = 0.7;

    /** Earlier fsyncs waited for I/O that began before the last reduction. */
    private static final long REDUCTION_INTERVAL_NANOS = 50_000_000;

    private static final double RECOVERY_NANOS = 1e9;

    /** An fsync is slow beyond this time plus {@link #SLOW_TO_USUAL_RATIO} times the usual one. */
    private static final long TOLERANCE_NANOS = 3_000_000;

    private static final int SLOW_TO_USUAL_RATIO = 3;
    private static final int TRANSFER_NANOS_PER_BYTE = 4;

    /** The usual time follows a faster fsync at once, and slower ones over this many frames. */
    private static final int AVERAGED_FRAMES = 256;

    private final TimeSource time;
    private volatile Reduction reduction;
    private double usualNanos;

    private record Reduction(double share, long nanos) {}

    public DiskPacer(TimeSource time) {
        this.time = time;
        reduction = new Reduction(1, time.getMonotonicNanos());
    }

    public void onFrameSynced(long durationNanos, int frameBytes) {
        long latencyNanos = Math.max(0, durationNanos - (long) TRANSFER_NANOS_PER_BYTE * frameBytes);
        if (latencyNanos > TOLERANCE_NANOS + SLOW_TO_USUAL_RATIO * usualNanos) {
            long nowNanos = time.getMonotonicNanos();
            if (nowNanos - reduction.nanos >= REDUCTION_INTERVAL_NANOS) {
                reduction = new Reduction(Math.max(MIN_SHARE, REDUCTION_FACTOR * getShare()), nowNanos);
            }
        }
        usualNanos = Math.min((double) latencyNanos, usualNanos + (latencyNanos - usualNanos) / AVERAGED_FRAMES);
    }

    /** Returns the fraction of its full rate at which background work may run. */
    public double getShare() {
        Reduction last = reduction;
        return Math.min(1, last.share + (time.getMonotonicNanos() - last.nanos) / RECOVERY_NANOS);
    }

    /** Returns how long work pauses after it has used the disk for {@code busyTime}, in the same unit. */
    public long computePause(long busyTime) {
        return (long) (busyTime * (1 / getShare() - 1));
    }
}
