package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The set of one replica's segments: its recovery, gaps, imports and compaction. {@code ShardStore} documents the methods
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
    private final SegmentCutter cutter;
    private final BlockTableCache blockTables;

    private boolean isLoaded;
    private long snapshotEndOffset;
    private List<HistoryGap> requestedAbandonedGaps = List.of();
    private boolean hasImported;
    private boolean hasUnloggedEntries;

    /** The trim offset at the last rewrite of the first segment. */
    private long removedTrimOffset;

    /**
     * Creates a history that is empty if {@code isNew}, and otherwise awaits {@link #recover}.
     *
     * @param syncListener receives the result of every fsync
     */
    public ShardHistory(
            SegmentResources resources, ReplicaId replica, boolean isNew, Consumer<SyncPoint> syncListener) {
        this.resources = resources;
        this.replica = replica;
        isLoaded = isNew;
        context = resources.context;
        writer = new HistoryWriter(resources, replica);
        cutter = new SegmentCutter(writer, replica, context.preservedFiles);
        tasks = new SegmentTasks(resources, writer, cutter, catalog);
        quarantine = new Quarantine(catalog, tasks);
        reader = new HistoryReader(resources, replica, catalog, tasks, quarantine);
        blockTables = new BlockTableCache(resources, reader);
        appender = new HistoryAppender(resources, replica.shard(), catalog, tasks, quarantine, syncListener);
        resources.histories.add(this);
    }

    /**
     * Loads the segments among {@code files}, and replays the entries after the snapshot through {@code syncPoint}.
     * {@link #getAppliedIndex} stays below that index if entries are missing or damaged.
     */
    public void recover(List<FileName> files, SyncPoint syncPoint, Consumer<AppliedEntry> replay) throws IOException {
        StoredSegments stored = new StoredSegments(
                replica, files, syncPoint, name -> context.openFiles.openFile(name, Disk.Mode.WRITE));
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
        if (!catalog.segments.isEmpty()
                && catalog.segments.get(catalog.segments.size() - 1).extent().lastIndex() > catalog.appliedIndex) {
            catalog.lastReadableIndex = catalog.appliedIndex;
        }
        catalog.durableSnapshotIndex = catalog.snapshotIndex;
        catalog.updateGaps();
    }

    private void replayThrough(long toIndex, Consumer<AppliedEntry> replay) throws IOException {
        HistoryView view = reader.createView(context.disk, catalog.segments, Long.MAX_VALUE);
        for (Segment segment : view.getSegmentsFrom(catalog.appliedIndex + 1, 0)) {
            long fromIndex = catalog.appliedIndex + 1;
            if (fromIndex > toIndex || segment.extent().firstIndex() > fromIndex) {
                return;
            }
            // A damaged segment is removed whole, so none of it may become part of the recovered log.
            view.verifySegment(segment, fromIndex, Long.MAX_VALUE);
            view.readByIndex(fromIndex, Math.min(toIndex, segment.extent().lastIndex()), applied -> {
                catalog.advanceApplied(replica.shard(), applied);
                replay.accept(applied);
            });
        }
    }

    /**
     * Removes the entries beyond the recovered log, before a snapshot at {@code index} hides where that log ended. A
     * replica that has lost its whole log keeps those through {@code index}, for a comparison with a peer. {@code
     * callback} receives false if the files cannot be changed yet.
     */
    public void prepareInstall(long index, Consumer<Boolean> callback) {
        if (quarantine.isPending()) {
            callback.accept(false);
            return;
        }
        long comparedIndex = catalog.unverifiedIndex == 0 ? index : Math.min(index, catalog.unverifiedIndex);
        boolean isLogLost = catalog.lastReadableIndex == 0;
        long lastIndex = isLogLost ? comparedIndex : catalog.lastReadableIndex;
        tasks.submitWrite(
                () -> {
                    cutter.removeEntriesAfter(lastIndex);
                    if (isLogLost) {
                        writer.sealSegments();
                    }
                    return true;
                },
                isRemoved -> {
                    catalog.updateGaps();
                    callback.accept(isRemoved.isPresent());
                });
    }

    /** Follows {@link #prepareInstall}. The manifest of the installed snapshot stores {@link #getUnverifiedIndex}. */
    public void beginInstall() {
        if (catalog.lastReadableIndex == 0 && !catalog.segments.isEmpty()) {
            catalog.unverifiedIndex =
                    catalog.segments.get(catalog.segments.size() - 1).extent().lastIndex();
        }
        catalog.lastReadableIndex = Long.MAX_VALUE;
    }

    public long getUnverifiedIndex() {
        return catalog.unverifiedIndex;
    }

    public void setUnverifiedIndex(long index) {
        catalog.unverifiedIndex = index;
    }

    /** See {@link Quarantine#cleanUpAfterRecovery}. */
    public void cleanUpAfterRecovery() {
        quarantine.cleanUpAfterRecovery();
    }

    /** Notes that the segments are of {@code generation} or a later one. */
    public void setGeneration(long generation) {
        catalog.generation = generation;
    }

    public long getGeneration() {
        return catalog.generation;
    }

    /** Notes that the log ends at {@code lastIndex}, so that segments may hold the only copy of later entries. Precedes all writes. */
    public void markUnloggedEntries(long lastIndex) {
        if (quarantine.isPending()
                || catalog.segments.stream()
                        .anyMatch(segment -> segment.extent().lastIndex() > lastIndex)) {
            hasUnloggedEntries = true;
            cutter.markUnloggedEntries(catalog.generation);
        }
    }

    /** Sets aside what {@link #markUnloggedEntries} found, before any later write is durable. */
    public void setAsideUnloggedEntries() {
        if (hasUnloggedEntries) {
            hasUnloggedEntries = false;
            context.writeBarrier.runBeforeLaterWrites(completion -> {
                long lastIndex = catalog.lastReadableIndex;
                tasks.submitWrite(
                        () -> {
                            cutter.removeEntriesAfter(lastIndex);
                            return true;
                        },
                        isRemoved -> {
                            catalog.updateGaps();
                            completion.accept(isRemoved.isPresent());
                        });
            });
        }
    }

    /** Seals the open segments. {@code callback} receives the entries through {@code lastIndex}. */
    public void sealPrefix(long lastIndex, Consumer<SharedPrefix> callback) {
        tasks.changeFiles(
                writer::sealSegments,
                () -> callback.accept(new SharedPrefix(resources, replica, catalog.getReadableSegments(), lastIndex)));
    }

    /** Returns nothing if the sealed segment {@code originalName} belonged to another replica. */
    public Optional<QuarantinedSegment> findQuarantinedSegment(FileName originalName, String currentName) {
        return replica.isOwnerOf(originalName)
                ? Optional.of(new QuarantinedSegment(resources, replica, originalName, currentName))
                : Optional.empty();
    }

    public boolean hasUnquarantinedFiles() {
        return quarantine.isPending();
    }

    /** Returns whether the segments hold every retained record, and every entry that a restart replays. */
    public boolean isDurablyComplete() {
        return catalog.getGaps().isEmpty() && catalog.durableSnapshotIndex == catalog.snapshotIndex;
    }

    public boolean hasAbandonedRecords() {
        return requestedAbandonedGaps.stream().anyMatch(gap -> gap.endOffset() > catalog.trimOffset);
    }

    public long getAppliedIndex() {
        return catalog.appliedIndex;
    }

    /** Returns whether {@link #writer} knows all stored segments. */
    boolean isLoaded() {
        return isLoaded;
    }

    SegmentRewrite createRewrite(Segment segment) {
        long trimOffset = isSnapshotBelowTrimOffset() || segment.extent().firstOffset() > catalog.trimOffset
                ? removedTrimOffset
                : catalog.trimOffset;
        return new SegmentRewrite(
                resources,
                tasks,
                quarantine,
                segment,
                catalog.createCompactionFilter(),
                () -> removedTrimOffset = trimOffset);
    }

    Optional<SegmentRewrite> findTrimmingRewrite(RewritePolicy policy) {
        return isWorthRewriting(policy) && !isSnapshotBelowTrimOffset()
                ? Optional.of(createRewrite(catalog.segments.get(0)))
                : Optional.empty();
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
    }

    /** A gap closes only once its imported part is durable, because a voter may be removed as soon as it has closed. */
    public void setAbandonedGaps(List<HistoryGap> abandoned) {
        if (abandoned.equals(requestedAbandonedGaps)) {
            return;
        }
        requestedAbandonedGaps = abandoned;
        Runnable closeGaps = () -> {
            catalog.abandonedGaps = abandoned;
            catalog.updateGaps();
        };
        if (hasImported) {
            tasks.changeFiles(writer::sealImport, closeGaps);
        } else {
            closeGaps.run();
        }
    }

    public void setTrimOffset(long trimOffset) {
        if (trimOffset > catalog.trimOffset) {
            catalog.trimOffset = trimOffset;
            catalog.updateGaps();
            compact();
        }
    }

    /** Returns whether enough of the first segment is trimmed for {@code policy} to copy the rest. */
    public boolean isWorthRewriting(RewritePolicy policy) {
        if (catalog.segments.isEmpty()
                || catalog.trimOffset == removedTrimOffset
                || !catalog.getGaps().isEmpty()
                || quarantine.isPending()) {
            return false;
        }
        Segment first = catalog.segments.get(0);
        return first.extent().getShareBefore(catalog.trimOffset)
                                + (double) first.cutBytes() / (first.cutBytes() + first.getTotalBytes())
                        >= policy.minTrimmedShare
                || (policy.minTrimmedShare <= 1
                        && first.extent().firstOffset() < catalog.trimOffset
                        && blockTables
                                .findTable(first)
                                .filter(table -> table.getShareBefore(catalog.trimOffset) >= policy.minTrimmedShare)
                                .isPresent());
    }

    /** Returns whether replay still needs trimmed records. */
    public boolean isSnapshotBelowTrimOffset() {
        return snapshotEndOffset < catalog.trimOffset || catalog.durableSnapshotIndex < catalog.snapshotIndex;
    }

    public long findRetentionOffset(long retentionBytes) {
        return catalog.findRetentionOffset(retentionBytes, blockTables::findTable);
    }

    public long estimateLogBytes(long previousIndex, long toIndex) {
        return catalog.estimateLogBytes(previousIndex, toIndex);
    }

    public List<HistoryGap> getGaps() {
        return catalog.getGaps();
    }

    public void importHistory(byte[] chunk, Runnable callback) {
        if (chunk.length == 0 || quarantine.isPending()) {
            context.segmentWriter.postCompletion(callback);
            return;
        }
        List<HistoryGap> gaps = catalog.getGaps();
        appender.addUnsyncedBytes(chunk.length);
        long unverifiedIndex = catalog.unverifiedIndex;
        long trimOffset = catalog.findComparedExtent().isPresent() ? catalog.trimOffset : Long.MAX_VALUE;
        boolean isAbandonmentPending = !requestedAbandonedGaps.equals(catalog.abandonedGaps);
        hasImported = true;
        long generation = catalog.generation;
        AtomicBoolean isVerified = new AtomicBoolean();
        tasks.changeFiles(
                () -> {
                    try {
                        List<AppliedEntry> entries = HistoryChunk.decode(context.header, replica.shard(), chunk);
                        isVerified.set(unverifiedIndex == 0
                                || cutter.verifyPrefix(unverifiedIndex, trimOffset, generation, entries));
                        if (isVerified.get()) {
                            writer.importEntries(entries, gaps);
                        }
                        if (isAbandonmentPending) {
                            writer.sealImport();
                        }
                    } catch (DamagedFileException e) {
                        LOGGER.warn("shard={} ignores history from a peer: {}", replica.shard(), e.getMessage());
                    }
                },
                () -> {
                    if (isVerified.get() && catalog.unverifiedIndex == unverifiedIndex && unverifiedIndex != 0) {
                        catalog.unverifiedIndex = 0;
                        catalog.updateGaps();
                    }

                    callback.run();
                });
    }

    /**
     * Continues the replay as far as verified segments reach without a gap. Blocks; for offline recovery only.
     */
    public void salvageEntries(Consumer<LogEntry> replay) throws IOException {
        try {
            replayThrough(Long.MAX_VALUE, applied -> replay.accept(applied.entry()));
        } catch (DamagedSegmentException e) {
            Quarantine.logDamage(e.segment.getFileName(replica), e.description);
        }
        catalog.lastReadableIndex = Math.max(catalog.lastReadableIndex, catalog.appliedIndex);
    }

    /** Deletes all files of the replica. No other method may be called afterwards. */
    public void deleteAllFiles() {
        resources.histories.remove(this);
        appender.removeBlocksThrough(Long.MAX_VALUE);
        tasks.changeFiles(writer::deleteAllFiles, () -> {});
    }

    private void compact() {
        resources.isPlanStale = true;
        Predicate<Extent> isTrimmed = catalog.createCompactionFilter();
        if (!catalog.segments.isEmpty()
                && isTrimmed.test(catalog.segments.get(0).extent())) {
            // A trim covers the records of the shard's history, which unverified segments may not hold.
            long unverifiedIndex = catalog.segments.stream()
                    .map(Segment::extent)
                    .takeWhile(isTrimmed.and(extent -> extent.lastIndex() <= catalog.unverifiedIndex))
                    .mapToLong(Extent::lastIndex)
                    .max()
                    .orElse(0);
            long generation = catalog.generation;
            tasks.changeFiles(
                    () -> {
                        cutter.removeTrimmedPrefix(unverifiedIndex, generation);
                        writer.deleteSegments(isTrimmed);
                    },
                    () -> {});
        }
    }
}
