package io.fencelog.storage.segment;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.file.DiskPacer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Runs the scans of all shards one at a time, with the pauses of the {@link DiskPacer}. So a verdict lookup waits for
 * one scan at most. The callers bound the number of their scans. Event loop only.
 */
final class BulkReadQueue {
    /** Pauses are added up to this length, because a tick may be as late. */
    private static final long MIN_PAUSE_NANOS = 10_000_000;

    /** Scans also deliver the messages between shards, which must keep up with commits. */
    private static final int MAX_PAUSE_TO_READ_RATIO = 1;

    private final DiskPacer pacer;
    private final TimeSource time;
    private final Queue<Consumer<Runnable>> reads = new ArrayDeque<>();
    private boolean isRunning;
    private long resumeNanos;

    BulkReadQueue(DiskPacer pacer, TimeSource time) {
        this.pacer = pacer;
        this.time = time;
        resumeNanos = time.getMonotonicNanos();
    }

    /** {@code read} runs its argument when it has ended. */
    void addRead(Consumer<Runnable> read) {
        reads.add(read);
        startNextRead();
    }

    void startNextRead() {
        if (isRunning || reads.isEmpty() || resumeNanos - time.getMonotonicNanos() > MIN_PAUSE_NANOS) {
            return;
        }
        isRunning = true;
        long startNanos = time.getMonotonicNanos();
        reads.remove().accept(() -> {
            long busyNanos = time.getMonotonicNanos() - startNanos;
            resumeNanos = Math.max(resumeNanos, startNanos)
                    + busyNanos
                    + Math.min(MAX_PAUSE_TO_READ_RATIO * busyNanos, pacer.computePause(busyNanos));
            isRunning = false;
            startNextRead();
        });
    }
}
