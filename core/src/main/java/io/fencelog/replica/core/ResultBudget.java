package io.fencelog.replica.core;

import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.Storage;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the oversized results of all shards, spilled messages included, from apply until the disk has them. Their size is
 * unknown when an entry is proposed, so apply waits instead. It waits only for the disk, never for a later entry.
 */
final class ResultBudget {
    private static final long MIN_LIMIT_BYTES = 8 << 20;

    private final Storage storage;
    private final long maxBytes;

    /** Produced by workers, and not yet passed to storage. */
    private final AtomicLong workerBytes = new AtomicLong();

    /** An upper bound of the part of storage's backlog that is oversized results. */
    private long backlogBytes;

    /** What the backlog leaves of the limit. Without it, all batches that were queued before the backlog filled would run. */
    private volatile long spareBytes;

    private boolean hasNewResults;

    ResultBudget(Storage storage, Tuning tuning) {
        this.storage = storage;
        maxBytes = Math.max(MIN_LIMIT_BYTES, tuning.maxUncommittedBytes() / 2);
        spareBytes = maxBytes;
    }

    /** Returns whether a batch may start. A full disk may take nothing until a trim is applied, so nothing waits for it. */
    boolean hasRoom() {
        if (backlogBytes > 0) {
            backlogBytes = Math.min(backlogBytes, storage.getBacklogBytes());
            boolean isDiskFull = backlogBytes >= maxBytes && !storage.tryClaimSpace(ReserveLevel.APPENDS, 0);
            spareBytes = isDiskFull ? maxBytes : maxBytes - backlogBytes;
        }
        return hasRoomForWorker();
    }

    void addBacklogBytes(long byteCount) {
        if (byteCount > 0) {
            backlogBytes += byteCount;
            hasNewResults = true;
            spareBytes = maxBytes - backlogBytes;
        }
    }

    /** Returns whether oversized results were added since the last call. */
    boolean takeNewResults() {
        boolean hadNewResults = hasNewResults;
        hasNewResults = false;
        return hadNewResults;
    }

    /** Returns whether a worker may start a queued batch. Thread-safe. */
    boolean hasRoomForWorker() {
        return workerBytes.longValue() < spareBytes;
    }

    /** Thread-safe. */
    void addWorkerBytes(long byteCount) {
        workerBytes.addAndGet(byteCount);
    }
}
