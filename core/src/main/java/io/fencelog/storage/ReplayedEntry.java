package io.fencelog.storage;

import io.fencelog.protocol.LogEntry;

/** An entry from the WAL, with the {@link io.fencelog.storage.wal.WalProgress#getReplayedWriteId} of its file. */
record ReplayedEntry(LogEntry entry, long writeId) {
    long index() {
        return entry.index();
    }
}
