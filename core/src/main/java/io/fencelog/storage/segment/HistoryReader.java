package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DiskScheduler;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs reads of one replica's history on the reader. {@code ShardStore} documents them. Event loop only. */
public final class HistoryReader {
    /** So few blocks cost no more than a verdict lookup. A statement needs such a read on many shards, and scans take turns. */
    private static final int MAX_UNSCHEDULED_RECORDS = 4;

    private final SegmentResources resources;
    private final StorageContext context;
    private final ReplicaId replica;
    private final HistoryCatalog catalog;
    private final Quarantine quarantine;

    private final SegmentTasks tasks;
    private long scrubIndex;

    /** Entries that are stored during a pass wait for the next one, or the pass of a busy shard would never end. */
    private long lastScrubIndex;

    @FunctionalInterface
    private interface HistoryRead<T> {
        T run(HistoryView view) throws IOException;
    }

    HistoryReader(
            SegmentResources resources,
            ReplicaId replica,
            HistoryCatalog catalog,
            SegmentTasks tasks,
            Quarantine quarantine) {
        this.tasks = tasks;
        this.resources = resources;
        this.replica = replica;
        this.catalog = catalog;
        this.quarantine = quarantine;
        context = resources.context;
    }

    public void readByOffset(long fromOffset, int maxRecords, int maxBytes, Consumer<List<AppliedEntry>> callback) {
        // Scans run one at a time, so a verdict lookup waits for one at most.
        context.scheduler.submitStep(
                DiskWork.SCAN,
                completion -> read(view -> view.readByOffset(fromOffset, maxRecords, maxBytes), entries -> {
                    completion.accept(EntryBlocks.getBodyBytes(entries));
                    callback.accept(entries);
                }));
    }

    public void readRecords(Request.ReadRecords read, long minOffset, Consumer<List<LinkedRecord>> callback) {
        DiskScheduler.Step step = completion -> read(view -> RecordSearch.run(view, read, minOffset), search -> {
            completion.accept(search.readBytes());
            callback.accept(search.records());
        });
        if (read.maxRecords() <= MAX_UNSCHEDULED_RECORDS) {
            step.start(readBytes -> {});
        } else {
            context.scheduler.submitStep(DiskWork.SCAN, step);
        }
    }

    public static boolean isFullSequencePage(List<AppliedEntry> entries) {
        return entries.stream().mapToLong(EntryBlocks::getEncodedBytes).sum() >= SequenceSearch.PAGE_BYTES;
    }

    public void readBySequence(
            SessionId session, long firstSequence, int count, Consumer<List<AppliedEntry>> callback) {
        read(view -> new SequenceSearch(view, session, firstSequence, count).findEntries(), callback);
    }

    public void readLog(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        read(view -> view.readLog(previousIndex, maxBytes), callback);
    }

    public void exportHistory(
            long fromIndex, long toIndex, long fromOffset, int chunkBytes, Consumer<ExportedHistory> callback) {
        // The receiver paces exports. As scans, those of all shards would advance by one per loop iteration.
        read(view -> view.exportBlocks(fromIndex, toIndex, fromOffset, chunkBytes), callback);
    }

    /** Verifies up to {@code ioBytes} more. {@code callback} receives true when a pass is complete. */
    public void scrub(Consumer<Boolean> callback) {
        long fromIndex = scrubIndex;
        if (fromIndex == 0) {
            lastScrubIndex = catalog.appliedIndex;
        }
        read(
                context.uncachedFiles,
                view -> {
                    List<Segment> remaining = view.getSegmentsFrom(fromIndex, 0);
                    return remaining.isEmpty()
                            ? 0L
                            : view.scrubSegment(
                                    remaining.get(0), fromIndex, context.options.ioBytes(), this::restoreMissingFiles);
                },
                nextIndex -> {
                    scrubIndex = nextIndex > lastScrubIndex ? 0 : nextIndex;
                    callback.accept(scrubIndex == 0);
                });
    }

    /** Called on the reader. */
    private void restoreMissingFiles() {
        context.reader.postCompletion(() -> tasks.changeFiles(tasks.writer::restoreMissingFiles, () -> {}));
    }

    /** {@code callback} receives nothing if {@code segment} is no longer readable. */
    void readBlockTable(Segment segment, Consumer<Optional<BlockTable>> callback) {
        read(
                view -> view.segments().contains(segment)
                        ? Optional.of(view.readSegment(segment, SegmentReader::readBlockTable))
                        : Optional.empty(),
                callback);
    }

    HistoryView createView(FileSource source, List<Segment> segments, long lastReadableIndex) {
        return new HistoryView(
                source,
                resources.prefetcher,
                context.header,
                replica,
                segments,
                catalog.shareUnwrittenBlocks(),
                lastReadableIndex);
    }

    private <T> void read(HistoryRead<T> read, Consumer<T> callback) {
        read(context.disk, read, callback);
    }

    /**
     * Runs {@code read} on the reader. If it meets damage, the segment becomes a gap and the read starts again. It also
     * starts again if the last gap was filled meanwhile, because the caller would take a missing record for a trimmed one.
     */
    private <T> void read(FileSource source, HistoryRead<T> read, Consumer<T> callback) {
        HistoryView view = createView(source, catalog.getReadableSegments(), catalog.lastReadableIndex);
        boolean hadGap = !catalog.getGaps().isEmpty();
        context.reader.execute(() -> {
            try {
                T result = read.run(view);
                context.reader.postCompletion(() -> {
                    if (hadGap && catalog.getGaps().isEmpty()) {
                        read(source, read, callback);
                    } else {
                        callback.accept(result);
                    }
                });
            } catch (DamagedSegmentException e) {

                context.reader.postCompletion(
                        () -> quarantine.quarantineSegment(e, () -> read(source, read, callback)));
            }
        });
    }
}
