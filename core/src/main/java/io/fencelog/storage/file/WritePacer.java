package io.fencelog.storage.file;

import io.fencelog.protocol.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Spaces the writes of one kind of {@link DiskWork} whose files are each written in one blocking call, which cannot be cut into steps.
 * So the event loop only publishes the rate of the {@link DiskScheduler}, and the writing thread waits by itself.
 */
public final class WritePacer {
    /** Bounds the time for which frozen data takes heap: no file waits much longer than this in total. */
    private static final double MAX_DURATION_SECONDS = 8;

    /** A waiting write sees a new rate after this time. */
    private static final long MAX_SLEEP_NANOS = 20_000_000;

    private final TimeSource time;
    private final PausableExecutor.Sleeper sleeper;
    private final DoubleSupplier scheduledRate;
    private final List<Job> jobs = new ArrayList<>();
    private volatile double bytesPerSecond = Double.POSITIVE_INFINITY;
    private boolean isStopped;

    /** One file, from its submission until it is complete. */
    public final class Job {
        private final long expectedBytes;
        private boolean isUrgent;

        /** The end of the last wait. Writing thread only. */
        private long turnNanos;

        private Job(long expectedBytes, boolean isUrgent) {
            this.expectedBytes = expectedBytes;
            this.isUrgent = isUrgent;
        }

        /** Ends the waits of this file, and of those before it. Event loop only. */
        public void markUrgent() {
            isUrgent = true;
            updateRate();
        }

        /** Event loop only. */
        public void finish() {
            jobs.remove(this);
            updateRate();
        }

        /** Blocks until {@code length} bytes may be written at {@code position}. Writing thread only. */
        public void awaitTurn(long position, int length) {
            double minBytesPerSecond = Math.max(expectedBytes, position) / MAX_DURATION_SECONDS;
            sleeper.sleepWhilePositive(() -> {
                long nowNanos = time.getMonotonicNanos();
                long intervalNanos = (long) (1e9 * length / Math.max(minBytesPerSecond, bytesPerSecond));
                long remainingNanos = position == 0 ? 0 : turnNanos + intervalNanos - nowNanos;
                if (remainingNanos > 0) {
                    return Math.min(remainingNanos, MAX_SLEEP_NANOS);
                }
                // A sleep that ends late shortens the next one.
                turnNanos = nowNanos + Math.max(remainingNanos, -intervalNanos);
                return 0;
            });
        }
    }

    WritePacer(TimeSource time, PausableExecutor.Sleeper sleeper, DoubleSupplier scheduledRate) {
        this.time = time;
        this.sleeper = sleeper;
        this.scheduledRate = scheduledRate;
    }

    /** Event loop only. */
    public Job startJob(long expectedBytes, boolean isUrgent) {
        Job job = new Job(expectedBytes, isUrgent);
        jobs.add(job);
        updateRate();
        return job;
    }

    /** Ends all waits, so that storage can close. */
    void stop() {
        isStopped = true;
        updateRate();
    }

    /** Called at each tick. */
    public void updateRate() {
        boolean isPaced = !isStopped && !jobs.isEmpty() && jobs.stream().noneMatch(job -> job.isUrgent);
        bytesPerSecond = isPaced ? scheduledRate.getAsDouble() : Double.POSITIVE_INFINITY;
    }
}
