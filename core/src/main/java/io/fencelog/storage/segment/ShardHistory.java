package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop's side of one replica's history. {@link ShardStore} documents the methods that it shares. Only {@link
 * #recover} blocks.
 */
public final class ShardHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardHistory.class);

    private static final int MAX_UNSYNCED_MILLIS = 30_000;
    private static final int RETRY_MILLIS = 200;

    /** After start-up, segment writer only. */
    final HistoryWriter writer;

    private final SegmentResources resources;
    private final StorageContext context;
    private final ReplicaId replica;
    private final Consumer<SyncPoint> syncListener;
    private final LongSupplier archivingIndex;
    private final HistoryCatalog catalog = new HistoryCatalog();
    private final List<FileName> quarantinedFiles = new ArrayList<>();

    /** Where unwritten and unapplied entries lie in archives that the write-ahead log has not released. */
    private final List<ArchivedEntry> archivedEntries = new ArrayList<>();

    /** Damage found by {@link #recover}. Nothing is written until these files are quarantined. */
    private List<FileName> damagedFiles = List.of();

    private boolean isLoaded;
    private long unwrittenBytes;
    private long unsyncedBytes;
    private long syncDeadlineMillis;
    private long retryMillis;
    private int runningWriteCount;
    private long scrubIndex;

    @FunctionalInterface
    private interface HistoryRead<T> {
        T run(HistoryView view) throws IOException;
    }

    /**
     * Creates a history that is empty if {@code isNew}, and otherwise awaits {@link #recover}.
     *
     * @param archivingIndex supplies the index from which entries are still being written to an archive
     * @param syncListener receives the result of every fsync
     */
    public ShardHistory(
            SegmentResources resources,
            ReplicaId replica,
            boolean isNew,
            LongSupplier archivingIndex,
            Consumer<SyncPoint> syncListener) {
        this.resources = resources;
        this.replica = replica;
        this.archivingIndex = archivingIndex;
        this.syncListener = syncListener;
        isLoaded = isNew;
        context = resources.context;
        writer = new HistoryWriter(resources, replica);
        resources.histories.add(this);
    }

    /**
     * Loads the segments among {@code files}, and replays the entries after the snapshot through {@code syncPoint}.
     * {@link #getAppliedIndex} stays below that index if entries are missing or damaged.
     */
    public void recover(List<FileName> files, SyncPoint syncPoint, Consumer<LogEntry> replay) throws IOException {
        StoredSegments stored =
                new StoredSegments(replica, files, syncPoint, name -> context.openFile(name, Disk.Mode.WRITE));
        catalog.segments = List.copyOf(stored.segments.values());
        try {
            replayThrough(syncPoint.index(), replay);
        } catch (DamagedSegmentException e) {
            stored.markDamaged(replica, e.segment, e.description);
            catalog.segments = List.copyOf(stored.segments.values());
        }
        stored.damageByFile.forEach(ShardHistory::logDamage);
        damagedFiles = List.copyOf(stored.damageByFile.keySet());
        quarantinedFiles.addAll(stored.quarantinedFiles);
        writer.restore(stored, syncPoint);
        isLoaded = true;
        catalog.durableSnapshotIndex = catalog.snapshotIndex;
        catalog.updateGaps();
    }

    private void replayThrough(long toIndex, Consumer<LogEntry> replay) throws IOException {
        HistoryView view = createView();
        for (Segment segment : view.getSegmentsFrom(catalog.appliedIndex + 1, 0)) {
            long fromIndex = catalog.appliedIndex + 1;
            if (fromIndex > toIndex || segment.extent().firstIndex() > fromIndex) {
                return;
            }
            // A damaged segment is removed whole, so none of it may become part of the recovered log.
            view.verifySegment(segment, fromIndex, Long.MAX_VALUE);
            view.readByIndex(fromIndex, Math.min(toIndex, segment.extent().lastIndex()), applied -> {
                advanceApplied(applied);
                replay.accept(applied.entry());
            });
        }
    }

    /** Removes the damaged and obsolete files that {@link #recover} found. Any loss must be durably recorded by now. */
    public void cleanUpAfterRecovery() {
        List<FileName> names = damagedFiles;
        changeFiles(
                () -> {
                    for (FileName name : names) {
                        writer.quarantineFile(name);
                    }
                },
                () -> {
                    names.forEach(
                            name -> quarantinedFiles.add(replica.getFileName(FileName.Kind.DAMAGED, name.getFileId())));
                    damagedFiles = List.of();
                });
    }

    public long getAppliedIndex() {
        return catalog.appliedIndex;
    }

    public void appendApplied(AppliedEntry applied) {
        advanceApplied(applied);
        catalog.unwritten.add(applied);
        int bytes = EntryBlocks.getEncodedBytes(applied);
        addUnwrittenBytes(bytes);
        addUnsyncedBytes(bytes);
    }

    public void addArchivedEntry(ArchivedEntry entry) {
        archivedEntries.add(entry);
    }

    void removeArchivedEntries(long archiveId) {
        archivedEntries.removeIf(entry -> entry.archiveId() == archiveId);
    }

    /** Returns whether {@link #writer} knows all stored segments. */
    boolean isLoaded() {
        return isLoaded;
    }

    /** Runs one step of {@link HistoryWriter#continueRewrite}. A damaged {@code segment} becomes a gap. */
    void continueRewrite(Segment segment, Consumer<SegmentRewrite.Status> callback) {
        submitWrite(
                () -> {
                    try {
                        return writer.continueRewrite(segment)
                                ? SegmentRewrite.Status.RUNNING
                                : SegmentRewrite.Status.ENDED;
                    } catch (DamagedFileException e) {
                        logDamage(segment.getFileName(replica), String.valueOf(e.getMessage()));
                        return SegmentRewrite.Status.DAMAGED;
                    }
                },
                result -> {
                    SegmentRewrite.Status status = result.orElse(SegmentRewrite.Status.NO_SPACE);
                    if (status == SegmentRewrite.Status.DAMAGED) {
                        quarantineSegment(segment, () -> callback.accept(status));
                    } else {
                        callback.accept(status);
                    }
                });
    }

    /** Notes the latest snapshot. If it is ahead of the applied entries, the range between them becomes a gap. */
    public void setSnapshot(long index, long endOffset) {
        catalog.snapshotIndex = index;
        if (index > catalog.appliedIndex) {
            catalog.appliedIndex = index;
            catalog.appliedEndOffset = endOffset;
        }
        catalog.updateGaps();
    }

    public void setDurableSnapshotIndex(long index) {
        catalog.durableSnapshotIndex = index;
        compact();
        deleteRepairedFiles();
    }

    public void setTrimOffset(long trimOffset) {
        if (trimOffset > catalog.trimOffset) {
            catalog.trimOffset = trimOffset;
            catalog.updateGaps();
            compact();
        }
    }

    public long findRetentionOffset(long retentionBytes) {
        return catalog.findRetentionOffset(retentionBytes);
    }

    public List<ShardStore.HistoryGap> getGaps() {
        return catalog.getGaps();
    }

    public void readByOffset(long fromOffset, int maxRecords, int maxBytes, Consumer<List<AppliedEntry>> callback) {
        read(view -> view.readByOffset(fromOffset, maxRecords, maxBytes), callback);
    }

    public void readBySequence(
            SessionId session, long firstSequence, int count, Consumer<List<AppliedEntry>> callback) {
        read(view -> new SequenceSearch(view, session, firstSequence, count).findEntries(), callback);
    }

    public void readLog(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        read(view -> view.readLog(previousIndex, maxBytes), callback);
    }

    public void exportHistory(
            long fromIndex,
            long toIndex,
            long fromOffset,
            int chunkBytes,
            int chunkCount,
            Consumer<ShardStore.ExportedHistory> callback) {
        read(view -> view.exportBlocks(fromIndex, toIndex, fromOffset, chunkBytes, chunkCount), callback);
    }

    public void importHistory(byte[] chunk, Runnable callback) {
        if (chunk.length == 0 || !damagedFiles.isEmpty()) {
            context.segmentWriter.postCompletion(callback);
            return;
        }
        List<ShardStore.HistoryGap> gaps = catalog.getGaps();
        addUnsyncedBytes(chunk.length);
        changeFiles(
                () -> {
                    try {
                        writer.importEntries(HistoryChunk.decode(context.header, replica.shard(), chunk), gaps);
                    } catch (DamagedFileException e) {
                        LOGGER.warn("shard={} ignores history from a peer: {}", replica.shard(), e.getMessage());
                    }
                },
                () -> {
                    deleteRepairedFiles();
                    callback.run();
                });
    }

    /** Verifies up to {@code ioBytes} more. {@code callback} receives true when a pass is complete. */
    public void scrub(Consumer<Boolean> callback) {
        long fromIndex = scrubIndex;
        read(
                view -> {
                    List<Segment> remaining = view.getSegmentsFrom(fromIndex, 0);
                    if (remaining.isEmpty()) {
                        return 0L;
                    }
                    // Each reference is a separate read, so one block of them occupies the reader for long enough.
                    Segment segment = remaining.get(0);
                    return view.verifySegment(
                            segment, fromIndex, segment.archiveUsage().isEmpty() ? context.options.ioBytes() : 1);
                },
                nextIndex -> {
                    scrubIndex = nextIndex;
                    callback.accept(nextIndex == 0);
                });
    }

    public void tick(long nowMillis) {
        if (runningWriteCount > 0 || nowMillis < retryMillis || !damagedFiles.isEmpty()) {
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
     * Makes the applied entries durable, except those after {@code minIndex} that are still being written to an archive.
     * {@code callback} may run at once, and receives false if space ran out.
     */
    public void sync(long minIndex, Consumer<Boolean> callback) {
        if (unsyncedBytes == 0 && runningWriteCount == 0) {
            callback.accept(true);
        } else if (!damagedFiles.isEmpty()) {
            callback.accept(false);
        } else {
            long index = getWritableIndex(minIndex);
            long bytes = unsyncedBytes;
            unsyncedBytes = 0;
            addUnsyncedBytes(catalog.countUnwrittenBytesAfter(index));
            writeApplied(index, () -> writer.sync(index), syncPoint -> {
                syncPoint.ifPresentOrElse(syncListener, () -> addUnsyncedBytes(bytes));
                callback.accept(syncPoint.isPresent());
            });
        }
    }

    /**
     * Continues the replay as far as verified segments reach without a gap, and deletes the later ones, because other
     * entries will take their indexes. Blocks; for offline recovery only.
     */
    public void salvageEntries(Consumer<LogEntry> replay) throws IOException {
        try {
            replayThrough(Long.MAX_VALUE, replay);
        } catch (DamagedSegmentException e) {
            logDamage(e.segment.getFileName(replica), e.description);
        }

        long appliedIndex = catalog.appliedIndex;
        changeFiles(() -> writer.deleteSegments(extent -> extent.lastIndex() > appliedIndex), () -> {});
    }

    /** Deletes all files of the replica. No other method may be called afterwards. */
    public void deleteAllFiles() {
        resources.histories.remove(this);
        removeUnwrittenThrough(Long.MAX_VALUE);
        changeFiles(writer::deleteAllFiles, () -> {});
    }

    private void advanceApplied(AppliedEntry applied) {
        if (applied.entry().index() != catalog.appliedIndex + 1 || applied.firstOffset() != catalog.appliedEndOffset) {
            throw new InvariantViolationError("shard=%d: applied entry has index=%d, firstOffset=%d; expected %d and %d"
                    .formatted(
                            replica.shard(),
                            applied.entry().index(),
                            applied.firstOffset(),
                            catalog.appliedIndex + 1,
                            catalog.appliedEndOffset));
        }
        catalog.appliedIndex++;
        catalog.appliedEndOffset = applied.getEndOffset();
    }

    /** Entries that are being written to an archive wait for that, or their data would be written twice. */
    private long getWritableIndex(long minIndex) {
        return Math.min(catalog.appliedIndex, Math.max(minIndex, archivingIndex.getAsLong() - 1));
    }

    /** Writes the unwritten entries through {@code index}, then runs {@code nextStep} in the same task. */
    private <T> void writeApplied(long index, TaskRunner.IoSupplier<T> nextStep, Consumer<Optional<T>> callback) {
        List<AppliedEntry> entries = new ArrayList<>(catalog.unwritten);
        entries.removeIf(applied -> applied.entry().index() > index);
        List<ArchivedEntry> archived = new ArrayList<>(archivedEntries);
        runningWriteCount++;
        submitWrite(
                () -> {
                    writer.appendApplied(entries, archived);
                    return nextStep.get();
                },
                result -> {
                    runningWriteCount--;
                    if (result.isPresent()) {
                        removeUnwrittenThrough(index);
                    } else {
                        retryMillis = context.time.getMonotonicMillis() + RETRY_MILLIS;
                    }
                    callback.accept(result);
                });
    }

    /** Runs an operation on the segment writer that may open or close gaps. */
    private void changeFiles(TaskRunner.IoTask operation, Runnable callback) {
        submitWrite(
                () -> {
                    operation.run();
                    return true;
                },
                result -> {
                    resources.isArchivePlanStale = true;
                    catalog.updateGaps();
                    callback.run();
                });
    }

    /** Publishes the segments after {@code operation}. {@code callback} receives no result if space ran out. */
    private <T> void submitWrite(TaskRunner.IoSupplier<T> operation, Consumer<Optional<T>> callback) {
        context.segmentWriter.execute(() -> {
            Optional<T> result = TaskRunner.runUnlessFull(operation);
            HistoryWriter.Update update = writer.takeUpdate();
            context.segmentWriter.postCompletion(() -> {
                catalog.segments = update.segments();
                // The reader is serial, so earlier reads of these files finish first.
                update.unusedHandles().forEach(file -> context.reader.execute(() -> context.closeFile(file)));
                update.unusedFiles().forEach(context.deleter::deleteLater);
                callback.accept(result);
            });
        });
    }

    /** Runs {@code read} on the reader. If it meets damage, the segment becomes a gap and the read starts again. */
    private <T> void read(HistoryRead<T> read, Consumer<T> callback) {
        HistoryView view = createView();
        context.reader.execute(() -> {
            try {
                T result = read.run(view);
                context.reader.postCompletion(() -> callback.accept(result));
            } catch (DamagedSegmentException e) {
                logDamage(e.segment.getFileName(replica), e.description);
                context.reader.postCompletion(() -> quarantineSegment(e.segment, () -> read(read, callback)));
            }
        });
    }

    private void quarantineSegment(Segment segment, Runnable callback) {
        changeFiles(() -> writer.quarantineSegment(segment), () -> {
            quarantinedFiles.add(replica.getFileName(FileName.Kind.DAMAGED, segment.fileId()));
            callback.run();
        });
    }

    private HistoryView createView() {
        return new HistoryView(
                context.disk,
                resources.prefetcher,
                context.header,
                replica,
                catalog.segments,
                new ArrayList<>(catalog.unwritten),
                catalog.appliedIndex);
    }

    private void compact() {
        Predicate<Extent> filter = catalog.createCompactionFilter();
        if (!catalog.segments.isEmpty() && filter.test(catalog.segments.get(0).extent())) {
            changeFiles(() -> writer.deleteSegments(filter), () -> {});
        }
    }

    private void deleteRepairedFiles() {
        if (catalog.getGaps().isEmpty()) {
            quarantinedFiles.forEach(context.deleter::deleteLater);
            quarantinedFiles.clear();
        }
    }

    private void removeUnwrittenThrough(long index) {
        archivedEntries.removeIf(entry -> entry.index() <= index);
        while (!catalog.unwritten.isEmpty()
                && catalog.unwritten.element().entry().index() <= index) {
            addUnwrittenBytes(-EntryBlocks.getEncodedBytes(catalog.unwritten.remove()));
        }
    }

    private void addUnwrittenBytes(int bytes) {
        long blockBytes = context.options.blockBytes();
        resources.backlogBytes += Math.max(blockBytes, unwrittenBytes + bytes) - Math.max(blockBytes, unwrittenBytes);
        unwrittenBytes += bytes;
    }

    private void addUnsyncedBytes(long bytes) {
        if (unsyncedBytes == 0) {
            syncDeadlineMillis = context.time.getMonotonicMillis() + MAX_UNSYNCED_MILLIS;
        }
        unsyncedBytes += bytes;
    }

    private static void logDamage(FileName name, String description) {
        LOGGER.error("{} is damaged and will be fetched from a peer: {}", name, description);
    }
}
