package io.fencelog.storage.segment;

import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The set of one replica's segments: its recovery, gaps, imports and compaction. {@link ShardStore} documents the methods
 * that it shares. Event loop only, except for {@link #recover}, which blocks.
 */
public final class ShardHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardHistory.class);

    public final HistoryReader reader;
    public final HistoryAppender appender;

    /** After start-up, segment writer only. */
    final HistoryWriter writer;

    private final SegmentResources resources;
    private final StorageContext context;
    private final ReplicaId replica;
    private final HistoryCatalog catalog = new HistoryCatalog();
    private final SegmentTasks tasks;
    private final Quarantine quarantine;

    private boolean isLoaded;
    private long snapshotEndOffset;

    /** The trim offset of the last {@link #removeTrimmedEntries}. */
    private long removedTrimOffset;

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
        isLoaded = isNew;
        context = resources.context;
        writer = new HistoryWriter(resources, replica);
        tasks = new SegmentTasks(resources, writer, catalog);
        quarantine = new Quarantine(context, replica, catalog, tasks);
        reader = new HistoryReader(resources, replica, catalog, quarantine);
        appender = new HistoryAppender(
                resources, replica.shard(), catalog, tasks, quarantine, archivingIndex, syncListener);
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
        quarantine.restore(stored);
        writer.restore(stored, syncPoint);
        isLoaded = true;
        catalog.durableSnapshotIndex = catalog.snapshotIndex;
        catalog.updateGaps();
    }

    private void replayThrough(long toIndex, Consumer<LogEntry> replay) throws IOException {
        HistoryView view = reader.createView(context.disk);
        for (Segment segment : view.getSegmentsFrom(catalog.appliedIndex + 1, 0)) {
            long fromIndex = catalog.appliedIndex + 1;
            if (fromIndex > toIndex || segment.extent().firstIndex() > fromIndex) {
                return;
            }
            // A damaged segment is removed whole, so none of it may become part of the recovered log.
            view.verifySegment(segment, fromIndex, Long.MAX_VALUE);
            view.readByIndex(fromIndex, Math.min(toIndex, segment.extent().lastIndex()), applied -> {
                catalog.advanceApplied(replica.shard(), applied);
                replay.accept(applied.entry());
            });
        }
    }

    /**
     * Removes the stored entries that {@link #recover} did not replay, because other entries may take their indexes.
     * Returns false if damage or a full disk prevented that. Blocks.
     */
    public boolean tryRemoveUnappliedEntries() throws IOException {
        try {
            writer.removeEntriesAfter(catalog.appliedIndex);
            return true;
        } catch (DamagedFileException | DiskFullException e) {
            LOGGER.error("shard={} cannot remove the entries after index={}", replica.shard(), catalog.appliedIndex, e);
            return false;
        } finally {
            catalog.segments = List.copyOf(writer.getSegments());
            catalog.updateGaps();
        }
    }

    /** See {@link Quarantine#cleanUpAfterRecovery}. */
    public void cleanUpAfterRecovery() {
        quarantine.cleanUpAfterRecovery();
    }

    public long getAppliedIndex() {
        return catalog.appliedIndex;
    }

    /** Returns whether {@link #writer} knows all stored segments. */
    boolean isLoaded() {
        return isLoaded;
    }

    /** Runs one step of {@link HistoryWriter#continueRewrite}. A damaged {@code segment} becomes a gap. */
    void continueRewrite(Segment segment, Consumer<SegmentRewrite.Status> callback) {
        tasks.submitWrite(
                () -> {
                    try {
                        return writer.continueRewrite(segment)
                                ? SegmentRewrite.Status.RUNNING
                                : SegmentRewrite.Status.ENDED;
                    } catch (DamagedFileException e) {
                        Quarantine.logDamage(segment.getFileName(replica), String.valueOf(e.getMessage()));
                        return SegmentRewrite.Status.DAMAGED;
                    }
                },
                result -> {
                    SegmentRewrite.Status status = result.orElse(SegmentRewrite.Status.NO_SPACE);
                    if (status == SegmentRewrite.Status.DAMAGED) {
                        quarantine.quarantineSegment(segment, () -> callback.accept(status));
                    } else {
                        callback.accept(status);
                    }
                });
    }

    /** Notes the latest snapshot. If it is ahead of the applied entries, the range between them becomes a gap. */
    public void setSnapshot(long index, long endOffset) {
        catalog.snapshotIndex = index;
        snapshotEndOffset = endOffset;
        if (index > catalog.appliedIndex) {
            catalog.appliedIndex = index;
            catalog.appliedEndOffset = endOffset;
        }
        catalog.updateGaps();
    }

    public void setDurableSnapshotIndex(long index) {
        catalog.durableSnapshotIndex = index;
        compact();
        quarantine.deleteRepairedFiles();
    }

    public void setTrimOffset(long trimOffset) {
        if (trimOffset > catalog.trimOffset) {
            catalog.trimOffset = trimOffset;
            catalog.updateGaps();
            compact();
        }
    }

    /** Returns the share of the first segment's records that {@link #removeTrimmedEntries} could remove. */
    public double getTrimmedShare() {
        if (catalog.segments.isEmpty()
                || catalog.trimOffset == removedTrimOffset
                || !catalog.getGaps().isEmpty()
                || quarantine.isPending()) {
            return 0;
        }
        Extent first = catalog.segments.get(0).extent();
        return (double) (catalog.trimOffset - first.firstOffset())
                / Math.max(1, first.endOffset() - first.firstOffset());
    }

    /** Returns whether replay still needs trimmed records. */
    public boolean isSnapshotBelowTrimOffset() {
        return snapshotEndOffset < catalog.trimOffset || catalog.durableSnapshotIndex < catalog.snapshotIndex;
    }

    /** Replaces the first segment by a copy without its trimmed entries. */
    public void removeTrimmedEntries(Runnable callback) {
        long trimOffset = catalog.trimOffset;
        Predicate<Extent> filter = catalog.createCompactionFilter();
        tasks.submitWrite(
                () -> {
                    try {
                        return writer.tryRemoveLeadingEntries(filter);
                    } catch (DamagedFileException e) {
                        LOGGER.warn(
                                "shard={} leaves a damaged segment to the scrub: {}", replica.shard(), e.getMessage());
                        return true;
                    }
                },
                isDone -> {
                    if (isDone.orElse(false)) {
                        removedTrimOffset = trimOffset;
                    }
                    resources.isArchivePlanStale = true;
                    callback.run();
                });
    }

    public long findRetentionOffset(long retentionBytes) {
        return catalog.findRetentionOffset(retentionBytes);
    }

    public List<ShardStore.HistoryGap> getGaps() {
        return catalog.getGaps();
    }

    public void importHistory(byte[] chunk, Runnable callback) {
        if (chunk.length == 0 || quarantine.isPending()) {
            context.segmentWriter.postCompletion(callback);
            return;
        }
        List<ShardStore.HistoryGap> gaps = catalog.getGaps();
        appender.addUnsyncedBytes(chunk.length);
        tasks.changeFiles(
                () -> {
                    try {
                        writer.importEntries(HistoryChunk.decode(context.header, replica.shard(), chunk), gaps);
                    } catch (DamagedFileException e) {
                        LOGGER.warn("shard={} ignores history from a peer: {}", replica.shard(), e.getMessage());
                    }
                },
                () -> {
                    quarantine.deleteRepairedFiles();
                    if (catalog.getGaps().isEmpty()) {
                        // The entries applied before the snapshot was installed may not be durable yet.
                        appender.sync(0, isSynced -> {});
                    }
                    callback.run();
                });
    }

    /**
     * Continues the replay as far as verified segments reach without a gap. Blocks; for offline recovery only.
     */
    public void salvageEntries(Consumer<LogEntry> replay) throws IOException {
        try {
            replayThrough(Long.MAX_VALUE, replay);
        } catch (DamagedSegmentException e) {
            Quarantine.logDamage(e.segment.getFileName(replica), e.description);
        }
    }

    /** Deletes the segments after the replayed entries, because other entries will take their indexes. */
    public void deleteUnreplayedSegments() {
        long appliedIndex = catalog.appliedIndex;
        tasks.changeFiles(() -> writer.deleteSegments(extent -> extent.lastIndex() > appliedIndex), () -> {});
    }

    /** Deletes all files of the replica. No other method may be called afterwards. */
    public void deleteAllFiles() {
        resources.histories.remove(this);
        appender.removeUnwrittenThrough(Long.MAX_VALUE);
        tasks.changeFiles(writer::deleteAllFiles, () -> {});
    }

    private void compact() {
        Predicate<Extent> filter = catalog.createCompactionFilter();
        if (!catalog.segments.isEmpty() && filter.test(catalog.segments.get(0).extent())) {
            tasks.changeFiles(() -> writer.deleteSegments(filter), () -> {});
        }
    }
}
