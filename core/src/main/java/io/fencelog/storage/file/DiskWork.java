package io.fencelog.storage.file;

/** The kinds of background work, with their weights in the {@link DiskScheduler}. Commits weigh 64 to 640. */
public enum DiskWork {
    /** A peer's snapshot or keys, without which a replica cannot apply or lead. */
    STATE_FETCH(1024, true),
    /** Reads of records by offset. They also deliver spilled messages, which must keep up with commits. */
    SCAN(256, false),
    HISTORY_FETCH(256, true),
    KEY_MERGE(16, false),
    DELETION(16, false),
    REWRITE(4, false),
    WAL_ALLOCATION(4, false),
    BACKUP(2, true),
    SCRUB(1, false);

    final int weight;

    /** Whether the work counts against {@link DiskScheduler#setTransferLimit}. */
    final boolean isTransfer;

    DiskWork(int weight, boolean isTransfer) {
        this.weight = weight;
        this.isTransfer = isTransfer;
    }

    /** Returns whether this is an inbound transfer. */
    boolean isFetch() {
        return isTransfer && this != BACKUP;
    }
}
