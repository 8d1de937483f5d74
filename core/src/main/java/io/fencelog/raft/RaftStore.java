package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;

/**
 * The durable writes of one replica. No method blocks. Each returns a write ID; IDs increase across all shards of a
 * node, start at 1 on each boot, and become durable in order, so a crash keeps a prefix of the writes.
 */
public interface RaftStore {
    /** Stores the last entry of {@code chunk}, discarding any stored entries at and after its index. May retain the chunk. */
    long appendLastEntry(EntryChunk chunk);

    /** Like {@link #appendLastEntry}, for an entry that no log caches. */
    default long appendEntry(LogEntry entry) {
        return appendLastEntry(new EntryChunk(entry, 0, 0));
    }

    long saveHardState(HardState state);
}
