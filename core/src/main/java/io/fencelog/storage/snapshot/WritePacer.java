package io.fencelog.storage.snapshot;

import io.fencelog.storage.file.StorageContext;
import java.util.concurrent.TimeUnit;

/**
 * Spreads a large snapshot over time under heavy load, when the write-ahead log needs most of the disk. It blocks the snapshot
 * writer, because a state machine writes its snapshot in one call.
 */
final class WritePacer {
    private static final int PAUSE_TO_WRITE_RATIO = 8;

    /** Keeps snapshots, on which trims and restarts depend, moving on a saturated disk. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(9);

    /** A small snapshot is over before a backlog forms, and slowing it would delay those of all other shards. */
    private static final int UNPACED_WRITES = 32;

    private final StorageContext context;
    private int writeCount;
    private long resumeNanos;

    WritePacer(StorageContext context) {
        this.context = context;
        resumeNanos = context.time.getMonotonicNanos();
    }

    /** Pauses in proportion to the time since the previous pause. */
    void pauseAfterWrite() {
        if (++writeCount > UNPACED_WRITES && context.isLoadHeavy()) {
            long busyNanos = context.time.getMonotonicNanos() - resumeNanos;
            try {
                TimeUnit.NANOSECONDS.sleep(Math.min(MAX_PAUSE_NANOS, PAUSE_TO_WRITE_RATIO * busyNanos));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        resumeNanos = context.time.getMonotonicNanos();
    }
}
