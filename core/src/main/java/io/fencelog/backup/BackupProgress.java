package io.fencelog.backup;

import java.util.concurrent.atomic.AtomicLong;

/** The counters of a running backup. Thread-safe. */
public final class BackupProgress {
    final AtomicLong copiedBytes = new AtomicLong();
    final AtomicLong copiedRecordCount = new AtomicLong();
    final AtomicLong expectedRecordCount = new AtomicLong();

    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    public long getCopiedRecordCount() {
        return copiedRecordCount.get();
    }

    /** Returns the number of records to copy in all. It grows with the shards until the cut is taken. */
    public long getExpectedRecordCount() {
        return Math.max(getCopiedRecordCount(), expectedRecordCount.get());
    }
}
