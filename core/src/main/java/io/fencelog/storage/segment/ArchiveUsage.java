package io.fencelog.storage.segment;

import io.fencelog.storage.file.ArchivedEntry;

/** A segment refers to {@code bytes} of entry data, in archives with IDs from {@code firstId} through {@code lastId}. */
record ArchiveUsage(long firstId, long lastId, long bytes) {
    static final ArchiveUsage NONE = new ArchiveUsage(Long.MAX_VALUE, 0, 0);

    boolean isEmpty() {
        return bytes == 0;
    }

    ArchiveUsage withReference(ArchivedEntry entry) {
        return new ArchiveUsage(
                Math.min(firstId, entry.archiveId()), Math.max(lastId, entry.archiveId()), bytes + entry.data().length);
    }
}
