package io.fencelog.backup;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyChunk;
import io.fencelog.storage.snapshot.SnapshotLoader;
import java.io.IOException;
import java.util.List;

/** Receives one shard from a {@link ShardReplay}, which has checked every part. */
interface ReplayTarget {
    /** Returns whether to read a file of keys or records that the state does not depend on. */
    default boolean needsFile(BackupFile file) {
        return true;
    }

    /** Follows the last part of {@code file}. */
    void onFileRead(BackupFile file);

    void receiveSnapshot(long position, byte[] pages) throws IOException;

    /** Passes the received snapshot to {@code loader}, and throws or returns false if that fails. */
    boolean loadSnapshot(SnapshotLoader loader) throws IOException;

    /** Precedes the first chunk of the snapshot's {@code keyCount} keys. */
    default void expectKeys(long keyCount) throws IOException {}

    default void importKeys(KeyChunk chunk) throws IOException {}

    /** Receives each history chunk, ahead of {@link #storeEntries} for its replayed entries. */
    default void importHistory(byte[] chunk) throws IOException {}

    /** Receives the entries that {@code state} has just applied. */
    default void storeEntries(List<AppliedEntry> entries, ShardState state) throws IOException {}
}
