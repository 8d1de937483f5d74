package io.fencelog.storage.snapshot;

import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.file.DiskPacer;
import java.util.concurrent.TimeUnit;

/** Blocks the snapshot writer for the pauses of the {@link DiskPacer}, because a state machine writes in one call. */
final class WritePacer {
    private static final long MAX_PAUSE_NANOS = 9_000_000;

    /** A small snapshot is over before a backlog forms, and slowing it would delay those of all other shards. */
    private static final int UNPACED_WRITES = 32;

    private final DiskPacer pacer;
    private final TimeSource time;
    private int writeCount;
    private long resumeNanos;

    WritePacer(DiskPacer pacer, TimeSource time) {
        this.pacer = pacer;
        this.time = time;
    }

    void pauseAfterWrite() {
        if (++writeCount > UNPACED_WRITES) {
            try {
                TimeUnit.NANOSECONDS.sleep(
                        Math.min(MAX_PAUSE_NANOS, pacer.computePause(time.getMonotonicNanos() - resumeNanos)));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        resumeNanos = time.getMonotonicNanos();
    }
}
