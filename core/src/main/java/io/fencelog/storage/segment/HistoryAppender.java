package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.file.EntryLocation;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Buffers one replica's applied entries, and decides when to write and fsync them. Event loop only. */
public final class HistoryAppender {
    private static final int MAX_UNSYNCED_MILLIS = 30_000;
    private static final int RETRY_MILLIS = 200;

    /** The heap size of the objects that hold one unwritten entry, beyond its encoded size. */
    private static final int ENTRY_OVERHEAD_BYTES = 144;

    private final SegmentResources resources;
    private final StorageContext context;
    private final int shard;
    private final HistoryCatalog catalog;
    private final SegmentTasks tasks;
    private final Quarantine quarantine;
    private final LongSupplier unlocatedIndex;
    private final Consumer<SyncPoint> syncListener;

    /** Where unwritten and unapplied entries lie in WAL files that the write-ahead log has not released. */
    private final List<EntryLocation> locations = new ArrayList<>();

    private long unwrittenBytes;
    private long unsyncedBytes;

    /** This replica's part of {@link SegmentResources#backlogBytes}. */
    private long backlogBytes;

    private long syncDeadlineMillis;
    private long retryMillis;
    private int runningWriteCount;

    HistoryAppender(
            SegmentResources resources,
            int shard,
            HistoryCatalog catalog,
            SegmentTasks tasks,
            Quarantine quarantine,
            LongSupplier unlocatedIndex,
            Consumer<SyncPoint> syncListener) {
        this.resources = resources;
        this.shard = shard;
        this.catalog = catalog;
        this.tasks = tasks;
        this.quarantine = quarantine;
        this.unlocatedIndex = unlocatedIndex;
        this.syncListener = syncListener;
        context = resources.context;
    }

    public void appendApplied(AppliedEntry applied) {
        catalog.advanceApplied(shard, applied);
        catalog.unwritten.add(applied);
        int bytes = EntryBlocks.getEncodedBytes(applied);
        unwrittenBytes += bytes;
        updateBacklog();
        addUnsyncedBytes(bytes);
    }

    public void addLocation(EntryLocation entry) {
        locations.add(entry);
    }

    void removeLocations(long fileId) {
        locations.removeIf(entry -> entry.fileId() == fileId);
    }

    public void tick(long nowMillis) {
        if (runningWriteCount > 0 || nowMillis < retryMillis || quarantine.isPending()) {
            return;
        }
        if (unsyncedBytes == 0) {
            return;
        }
        long index = getWritableIndex(0);
        long waitingBytes = catalog.countUnwrittenBytesAfter(index);
        if (unsyncedBytes - waitingBytes >= (long) SegmentWriter.MAX_UNSYNCED_WRITES * context.options.ioBytes()
                || nowMillis >= syncDeadlineMillis) {
            sync(index, isSynced -> {});
        } else if (unwrittenBytes - waitingBytes >= context.options.blockBytes()) {
            writeApplied(index, () -> true, result -> {});
        }
    }

    /**
     * Makes the applied entries durable, except those after {@code minIndex} that are still being written to a WAL file.
     * {@code callback} may run at once, and receives false if space ran out.
     */
    public void sync(long minIndex, Consumer<Boolean> callback) {
        if (unsyncedBytes == 0 && runningWriteCount == 0) {
            callback.accept(true);
        } else if (quarantine.isPending()) {
            callback.accept(false);
        } else {
            long index = getWritableIndex(minIndex);
            long bytes = unsyncedBytes;
            unsyncedBytes = 0;
            addUnsyncedBytes(catalog.countUnwrittenBytesAfter(index));
            writeApplied(index, () -> tasks.writer.sync(index), syncPoint -> {
                syncPoint.ifPresentOrElse(syncListener, () -> addUnsyncedBytes(bytes));
                callback.accept(syncPoint.isPresent());
            });
        }
    }

    /** Entries that are being written to a WAL file wait for that, or their data would be written twice. */
    private long getWritableIndex(long minIndex) {
        return Math.min(catalog.appliedIndex, Math.max(minIndex, unlocatedIndex.getAsLong() - 1));
    }

    /** Writes the unwritten entries through {@code index}, then runs {@code nextStep} in the same task. */
    private <T> void writeApplied(long index, TaskRunner.IoSupplier<T> nextStep, Consumer<Optional<T>> callback) {
        List<AppliedEntry> entries = new ArrayList<>(catalog.unwritten);
        entries.removeIf(applied -> applied.entry().index() > index);
        List<EntryLocation> located = new ArrayList<>(locations);
        long lastKeptIndex = entries.isEmpty() ? Long.MAX_VALUE : catalog.lastReadableIndex;
        runningWriteCount++;
        tasks.submitWrite(
                () -> {
                    if (lastKeptIndex != Long.MAX_VALUE) {
                        tasks.cutter.removeEntriesAfter(lastKeptIndex);
                    }
                    tasks.writer.appendApplied(entries, located);
                    return nextStep.get();
                },
                result -> {
                    runningWriteCount--;
                    if (result.isPresent()) {
                        if (lastKeptIndex != Long.MAX_VALUE) {
                            catalog.lastReadableIndex = Long.MAX_VALUE;
                            resources.isPlanStale = true;
                            catalog.updateGaps();
                        }
                        removeUnwrittenThrough(index);
                    } else {
                        retryMillis = context.time.getMonotonicMillis() + RETRY_MILLIS;
                    }
                    callback.accept(result);
                });
    }

    void removeUnwrittenThrough(long index) {
        locations.removeIf(entry -> entry.index() <= index);
        while (!catalog.unwritten.isEmpty()
                && catalog.unwritten.element().entry().index() <= index) {
            unwrittenBytes -= EntryBlocks.getEncodedBytes(catalog.unwritten.remove());
        }
        updateBacklog();
    }

    void addUnsyncedBytes(long bytes) {
        if (unsyncedBytes == 0) {
            syncDeadlineMillis = context.time.getMonotonicMillis() + MAX_UNSYNCED_MILLIS;
        }
        unsyncedBytes += bytes;
    }

    /** The backlog limits the heap, of which a small entry takes twice its encoded size. */
    private void updateBacklog() {
        long excessBytes = unwrittenBytes - context.options.blockBytes();
        long heapBytes = excessBytes <= 0
                ? 0
                : excessBytes + excessBytes * catalog.unwritten.size() / unwrittenBytes * ENTRY_OVERHEAD_BYTES;
        resources.backlogBytes += heapBytes - backlogBytes;
        backlogBytes = heapBytes;
    }
}
