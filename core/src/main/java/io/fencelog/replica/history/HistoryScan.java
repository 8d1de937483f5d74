package io.fencelog.replica.history;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.segment.ExportedHistory;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** Reads the stored entries that a leader has applied so far, in log order. It waits for every gap that a peer may fill. */
public final class HistoryScan {
    private final ReplicaCore replica;
    private final LostRecords lostRecords;
    private final ReplicaContext context;
    private final Consumer<AppliedEntry> visitor;
    private final long toIndex;
    private long nextIndex;
    private boolean isReading;

    public HistoryScan(
            ReplicaCore replica,
            LostRecords lostRecords,
            ReplicaContext context,
            long fromIndex,
            Consumer<AppliedEntry> visitor) {
        this.lostRecords = lostRecords;
        this.replica = replica;
        this.context = context;
        this.visitor = visitor;
        toIndex = replica.getAppliedIndex();
        nextIndex = fromIndex;
    }

    public boolean isFinished() {
        return nextIndex > toIndex;
    }

    /** Returns the index below which every stored entry was visited. */
    public long getNextIndex() {
        return nextIndex;
    }

    public String describeProgress() {
        return hasFillableGap()
                ? "it waits for missing records"
                : "it has reached index=" + nextIndex + " of " + toIndex;
    }

    /** Starts to read one chunk, unless a read is in progress. {@code continuation} runs once it is visited, in the same term. */
    public void readNextChunk(Runnable continuation) {
        if (isReading || isFinished() || hasFillableGap()) {
            return;
        }
        isReading = true;
        long term = replica.getTerm();
        replica.getStore().exportHistory(nextIndex, toIndex, 0, context.tuning().chunkBytes(), exported -> {
            isReading = false;
            // An export passes over a segment that it found damaged.
            if (replica.isServing() && replica.getTerm() == term && !hasFillableGap()) {
                visitChunk(exported);
                continuation.run();
            }
        });
    }

    private boolean hasFillableGap() {
        return !lostRecords.findLostGaps().containsAll(replica.getStore().getGaps());
    }

    private void visitChunk(ExportedHistory exported) {
        decodeEntries(replica.getShard(), exported.chunk(), nextIndex).forEach(visitor);
        nextIndex = exported.chunk().length == 0 ? toIndex + 1 : exported.nextIndex();
    }

    /** Returns the entries from {@code fromIndex} on of a {@code chunk} that the local store has exported. */
    public static List<AppliedEntry> decodeEntries(int shard, byte[] chunk, long fromIndex) {
        if (chunk.length == 0) {
            return List.of();
        }
        try {
            return HistoryChunk.decode(FileHeader.readCluster(LittleEndian.wrap(chunk)), shard, chunk).stream()
                    .filter(applied -> applied.entry().index() >= fromIndex)
                    .toList();
        } catch (DamagedFileException e) {
            throw new UncheckedIOException("shard=" + shard + " exported a malformed chunk at index=" + fromIndex, e);
        }
    }
}
