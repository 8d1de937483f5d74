package io.fencelog.storage.file;

/** The kinds of background work, with their weights in the {@link DiskScheduler}. Commits weigh 64 to 640. */
public enum DiskWork {
    /** A peer's snapshot or keys, without which a replica cannot apply or lead. */
    STATE_FETCH(1024, Limit.TRANSFER),
    /** Reads of records by offset. They also deliver spilled messages, which must keep up with commits. */
    SCAN(256, Limit.NONE),
    HISTORY_FETCH(256, Limit.TRANSFER),
    /** A snapshot that only shortens the next restart. */
    SNAPSHOT(16, Limit.CONGESTION),
    /** Keys are a fraction of the log, and wait on the heap. So flushes keep half of the WAL's rate even on a congested disk. */
    KEY_FLUSH(16, Limit.CONGESTION),
    KEY_MERGE(16, Limit.CONGESTION),
    DELETION(16, Limit.NONE),
    REWRITE(4, Limit.CONGESTION),
    WAL_ALLOCATION(4, Limit.CONGESTION),
    BACKUP(2, Limit.TRANSFER),
    SCRUB(1, Limit.CONGESTION);

    final int weight;
    final Limit limit;

    /** What bounds the rate of a kind, besides its share. */
    enum Limit {
        NONE,
        /** See {@link DiskScheduler#setTransferLimit}. */
        TRANSFER,
        /** The work can be deferred, so it slows down by the factor of the {@link CongestionDetector}. */
        CONGESTION
    }

    DiskWork(int weight, Limit limit) {
        this.weight = weight;
        this.limit = limit;
    }

    /** Returns whether this is an inbound transfer. */
    boolean isFetch() {
        return limit == Limit.TRANSFER && this != BACKUP;
    }
}
