package io.fencelog.storage.segment;

import io.fencelog.storage.file.EntryLocation;

/** A segment refers to {@code bytes} of entry data, in WAL files with IDs from {@code firstId} through {@code lastId}. */
record WalUsage(long firstId, long lastId, long bytes) {
    static final WalUsage NONE = new WalUsage(Long.MAX_VALUE, 0, 0);

    boolean isEmpty() {
        return bytes == 0;
    }

    WalUsage withReference(EntryLocation entry) {
        return new WalUsage(
                Math.min(firstId, entry.fileId()), Math.max(lastId, entry.fileId()), bytes + entry.data().length);
    }
}
