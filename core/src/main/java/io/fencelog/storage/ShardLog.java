package io.fencelog.storage;

import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.EntryChunk;
import io.fencelog.raft.EntryList;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * What the WAL alone holds for one replica: its manifest, and the entries after the manifest's sync point. They stay
 * in memory, in the chunks of the log cache, so a checkpoint rewrites them without reading the WAL. Event loop only.
 */
final class ShardLog {
    private final WriteAheadLog wal;
    private final int shard;
    private final Deque<TailRange> tail = new ArrayDeque<>();

    private Manifest manifest;

    /** The entries of the tail in one chunk. */
    private static final class TailRange {
        final EntryChunk chunk;
        long firstIndex;
        long lastIndex;

        /** Each entry is in this write or a later one.  A new WAL file starts a new range. */
        long writeId;

        TailRange(EntryChunk chunk, long writeId) {
            this.chunk = chunk;
            this.writeId = writeId;
            firstIndex = chunk.getLastIndex();
        }
    }

    ShardLog(WriteAheadLog wal, StoredShard stored) {
        this.wal = wal;
        shard = stored.shard();
        manifest = stored.manifest();
        EntryList entries = new EntryList();
        entries.reset(manifest.syncPoint().index());
        stored.tail()
                .forEach(replayed ->
                        addLastEntry(entries.append(replayed.entry()), replayed.writeId(), replayed.writeId()));
    }

    Manifest getManifest() {
        return manifest;
    }

    List<LogEntry> getTail() {
        return getTailSlices().stream().map(LogEntry::detachData).toList();
    }

    List<LogEntry> getTailSlices() {
        List<LogEntry> entries = new ArrayList<>();
        for (TailRange range : tail) {
            for (long index = range.firstIndex; index <= range.lastIndex; index++) {
                entries.add(range.chunk.getSlice(index));
            }
        }
        return entries;
    }

    long appendLastEntry(EntryChunk chunk, long appliedIndex) {
        LogEntry entry = chunk.getSlice(chunk.getLastIndex());
        long lastIndex = Math.max(appliedIndex, tail.isEmpty() ? 0 : tail.getLast().lastIndex);
        if (entry.index() <= appliedIndex || entry.index() > lastIndex + 1) {
            throw new InvariantViolationError(
                    "appendEntry: shard=%d, index=%d must be above appliedIndex=%d and at most %d"
                            .formatted(shard, entry.index(), appliedIndex, lastIndex + 1));
        }
        long writeId = wal.append(new WalRecord(WalRecord.Type.ENTRY, shard, entry));
        addLastEntry(chunk, writeId, wal.getProgress().headFirstWriteId());
        return writeId;
    }

    private void addLastEntry(EntryChunk chunk, long writeId, long fileFirstWriteId) {
        long index = chunk.getLastIndex();
        while (!tail.isEmpty() && tail.getLast().firstIndex >= index) {
            tail.removeLast();
        }
        if (!tail.isEmpty()) {
            tail.getLast().lastIndex = Math.min(tail.getLast().lastIndex, index - 1);
        }
        if (tail.isEmpty()
                || tail.getLast().chunk != chunk
                || tail.getLast().writeId < fileFirstWriteId
                || tail.getLast().writeId > writeId) {
            tail.add(new TailRange(chunk, writeId));
        }
        tail.getLast().lastIndex = index;
    }

    /** Drops the entries through the sync point of {@code next}, which fsynced segments hold. */
    long saveManifest(Manifest next) {
        manifest = addSyncedDigest(next);
        while (!tail.isEmpty() && tail.getFirst().lastIndex <= next.syncPoint().index()) {
            tail.removeFirst();
        }
        if (!tail.isEmpty()) {
            tail.getFirst().firstIndex =
                    Math.max(tail.getFirst().firstIndex, next.syncPoint().index() + 1);
        }
        return wal.append(WalRecord.ofBytes(WalRecord.Type.MANIFEST, shard, manifest.encode()));
    }

    private Manifest addSyncedDigest(Manifest next) {
        long index = next.syncPoint().index();
        for (TailRange range : tail) {
            if (index < range.firstIndex) {
                break;
            }
            if (index <= range.lastIndex) {
                return next.withSyncedDigest(EntryDigest.of(range.chunk.getSlice(index)));
            }
        }
        return next;
    }

    /** Stores {@code next} and discards all entries, in one record. */
    long reset(Manifest next) {
        manifest = next;
        tail.clear();
        return wal.append(WalRecord.ofBytes(WalRecord.Type.RESET, shard, next.encode()));
    }

    /** Writes the manifest and the entries again, discarding whatever else a damaged WAL holds for this untrusted replica. */
    void rewriteAfterDamage() {
        wal.append(WalRecord.ofBytes(WalRecord.Type.RESET, shard, manifest.encode()));
        rewriteEntriesBefore(Long.MAX_VALUE);
    }

    void rewriteManifest() {
        saveManifest(manifest);
    }

    /** Rewrites the ranges with an entry whose latest write may precede {@code writeId}, and returns their size. */
    long rewriteEntriesBefore(long writeId) {
        long bytes = 0;
        for (TailRange range : tail) {
            if (range.writeId < writeId) {
                range.writeId = Long.MAX_VALUE;
                for (long index = range.firstIndex; index <= range.lastIndex; index++) {
                    WalRecord record =
                            new WalRecord(WalRecord.Type.REWRITTEN_ENTRY, shard, range.chunk.getSlice(index));
                    range.writeId = Math.min(range.writeId, wal.append(record));
                    bytes += record.getEncodedBytes();
                }
            }
        }
        return bytes;
    }
}
