package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import java.util.function.LongConsumer;

/** Measures how much of the disk the write-ahead log needs. Thread-safe, with one thread for each method that updates it. */
public final class CommitLoad {
    /** The weight of steady commits whose fsyncs are not slow. */
    private static final int BUSY_WEIGHT = 64;

    /** The rate at which commits have their full weight, in units of {@code ioBytes}. */
    private static final int BUSY_WRITES_PER_SECOND = 4;

    /** The time in which the effect of slow fsyncs ends. */
    private static final double RECOVERY_NANOS = 1e9;

    private static final double MIN_HEADROOM = 0.1;
    private static final double REDUCTION_FACTOR = 0.7;

    /** Earlier fsyncs waited for I/O that began before the last reduction. */
    private static final long REDUCTION_INTERVAL_NANOS = 50_000_000;

    /** An fsync is slow beyond this time plus {@link #SLOW_TO_USUAL_RATIO} times the usual one. */
    private static final long TOLERANCE_NANOS = 3_000_000;

    private static final int SLOW_TO_USUAL_RATIO = 3;
    private static final int TRANSFER_NANOS_PER_BYTE = 4;

    /** The usual time follows a faster fsync at once, and slower ones over this many frames. */
    private static final int AVERAGED_FRAMES = 256;

    final ByteRate rate;
    final CongestionDetector congestion;
    private final TimeSource time;
    private final double busyBytesPerSecond;
    private volatile Reduction reduction;
    private volatile LongConsumer syncListener = nanos -> {};
    private double usualNanos;

    private record Reduction(double headroom, long nanos) {}

    CommitLoad(TimeSource time, int ioBytes) {
        this.time = time;
        busyBytesPerSecond = (double) BUSY_WRITES_PER_SECOND * ioBytes;
        rate = new ByteRate(time);
        congestion = new CongestionDetector(time);
        reduction = new Reduction(1, time.getMonotonicNanos());
    }

    /** {@code listener} receives the nanoseconds of each later write and fsync of the WAL, on the WAL executor. */
    public void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    public void onFrameSynced(long durationNanos, int frameBytes) {
        syncListener.accept(durationNanos);
        rate.addBytes(frameBytes);
        long latencyNanos = Math.max(0, durationNanos - (long) TRANSFER_NANOS_PER_BYTE * frameBytes);
        congestion.addSample(latencyNanos);
        if (latencyNanos > TOLERANCE_NANOS + SLOW_TO_USUAL_RATIO * usualNanos) {
            long nowNanos = time.getMonotonicNanos();
            if (nowNanos - reduction.nanos >= REDUCTION_INTERVAL_NANOS) {
                reduction = new Reduction(Math.max(MIN_HEADROOM, REDUCTION_FACTOR * getHeadroom()), nowNanos);
            }
        }
        usualNanos = Math.min((double) latencyNanos, usualNanos + (latencyNanos - usualNanos) / AVERAGED_FRAMES);
    }

    double getWeight() {
        return BUSY_WEIGHT * (Math.min(1, rate.getBytesPerSecond() / busyBytesPerSecond) + 1 / getHeadroom() - 1);
    }

    /** Returns 1 unless fsyncs were slow recently. */
    private double getHeadroom() {
        Reduction last = reduction;
        return Math.min(1, last.headroom + (time.getMonotonicNanos() - last.nanos) / RECOVERY_NANOS);
    }
}
