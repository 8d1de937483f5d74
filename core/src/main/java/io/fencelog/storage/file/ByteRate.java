package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import java.util.concurrent.atomic.AtomicLong;

/** Bytes per second, averaged over about a second. Any thread may add and read, and one samples. */
final class ByteRate {
    private static final double AVERAGED_NANOS = 1e9;

    private final TimeSource time;
    private final AtomicLong unsampledBytes = new AtomicLong();
    private volatile double bytesPerSecond;
    private long sampleNanos;

    ByteRate(TimeSource time) {
        this.time = time;
        sampleNanos = time.getMonotonicNanos();
    }

    void addBytes(long bytes) {
        unsampledBytes.addAndGet(bytes);
    }

    void takeSample() {
        long nowNanos = time.getMonotonicNanos();
        double decayedRate = bytesPerSecond * Math.exp((sampleNanos - nowNanos) / AVERAGED_NANOS);
        bytesPerSecond = decayedRate + unsampledBytes.getAndSet(0) * 1e9 / AVERAGED_NANOS;
        sampleNanos = nowNanos;
    }

    double getBytesPerSecond() {
        return bytesPerSecond;
    }
}
