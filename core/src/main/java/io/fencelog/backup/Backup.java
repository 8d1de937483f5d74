package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.RecordPages;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One complete backup of a directory. */
public final class Backup {
    /** About 15 MB of heap. */
    private static final int MAX_LISTED_FILES = 50_000;

    final BackupDirectory directory;

    /** The checksum of the manifest, which tells this backup from every other. */
    final long checksum;

    final BackupLineage lineage;

    private final BackupManifest manifest;

    Backup(BackupDirectory directory, BackupManifest manifest, BackupLineage lineage, long checksum) {
        this.lineage = lineage;
        this.directory = directory;
        this.manifest = manifest;
        this.checksum = checksum;
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    /** Throws {@link BackupException} if a file that a restore reads is missing. */
    public void checkComplete() {
        if (manifest.number() < directory.pruning.firstNumber()) {
            throw directory.createFailure("has pruned backup=%d; its records can be read, but it does not restore"
                    .formatted(manifest.number()));
        }
        for (int shard = 0; shard < manifest.cuts().size(); shard++) {
            checkComplete(shard);
        }
    }

    void checkComplete(int shard) {
        String defect = getShardFiles(shard).findDefect(getCut(shard));
        if (defect != null) {
            throw createIncompleteFailure(shard, defect);
        }
    }

    /** Returns the number of records that {@link #readRecords} finds in the generations of the cuts. */
    public long countArchivedRecords() {
        return IntStream.range(0, manifest.cuts().size())
                .mapToLong(shard -> Math.max(
                        0,
                        getCut(shard).archivedRecordCount()
                                - directory.pruning.getFloor(getKey(shard)).recordCount()))
                .sum();
    }

    /** Returns the size of the files that restore {@code shard}. */
    public long countRestoredBytes(int shard) {
        return getShardFiles(shard).selectRestoredFiles(getCut(shard)).stream()
                .mapToLong(BackupFile::fileBytes)
                .sum();
    }

    /**
     * Passes up to {@code maxRecords} records from {@code fromOffset} up to the cut to {@code consumer}, in pages. They include
     * those that the cluster has trimmed since an earlier backup copied them, but none that it has lost.
     */
    public void readRecords(int shard, long fromOffset, long maxRecords, Consumer<List<LogRecord>> consumer)
            throws IOException {
        readRecords(shard, fromOffset, maxRecords, consumer, MAX_LISTED_FILES);
    }

    /** Holds the names of {@code maxListedFiles} files at a time, and lists the shard again for the next ones. */
    public void readRecords(
            int shard, long fromOffset, long maxRecords, Consumer<List<LogRecord>> consumer, int maxListedFiles)
            throws IOException {
        Limits.checkRange("shard", shard, 0, manifest.cuts().size() - 1L);
        Limits.checkRange("fromOffset", fromOffset, 0, Long.MAX_VALUE);
        Limits.checkRange("maxRecords", maxRecords, 1, Long.MAX_VALUE);
        List<ArchivedRange> ranges = new ArrayList<>();
        addHistoryRanges(shard, getCut(shard).endOffset(), ranges);
        RecordCursor cursor = new RecordCursor(shard, fromOffset, maxRecords, consumer);
        Collection<ArchivedFile> files;
        do {
            files = listNextFiles(ranges, cursor, maxListedFiles);
            for (ArchivedFile archived : files) {
                if (cursor.needsFile(archived)) {
                    directory.openRecordFile(archived.file(), reader -> cursor.readFile(reader, archived));
                }
            }
        } while (files.size() == maxListedFiles && cursor.remainingCount > 0);
    }

    /** The records of one generation from {@code fromOffset} up to {@code endOffset} are not pruned, and belong to this backup's history. */
    private record ArchivedRange(ShardGeneration key, long fromOffset, long endOffset) {}

    private record ArchivedFile(BackupFile file, ArchivedRange range) {}

    /** Passes each offset once, although files may overlap. */
    private final class RecordCursor {
        private final int shard;
        private final Consumer<List<LogRecord>> consumer;
        private long nextOffset;
        private long remainingCount;

        RecordCursor(int shard, long fromOffset, long maxRecords, Consumer<List<LogRecord>> consumer) {
            this.shard = shard;
            this.consumer = consumer;
            nextOffset = fromOffset;
            remainingCount = maxRecords;
        }

        boolean needsFile(ArchivedFile archived) {
            return selectOffsets(archived.file(), archived).getLength() > 0;
        }

        /** The file of {@code reader} is that of {@code archived}, or the merged file that has replaced it. */
        void readFile(BackupFileReader reader, ArchivedFile archived) throws IOException {
            RangeSet.Range offsets = selectOffsets(reader.getFile(), archived);
            nextOffset = offsets.end();
            remainingCount -= offsets.getLength();
            BackupDirectory.visitFrames(
                    reader,
                    frame -> consumer.accept(decodeEntries(shard, frame).stream()
                            .filter(entry ->
                                    entry.getEndOffset() > offsets.start() && entry.firstOffset() < offsets.end())
                            .flatMap(entry -> RecordPages.decodeRecords(shard, entry).stream())
                            .filter(record -> record.offset() >= offsets.start() && record.offset() < offsets.end())
                            .toList()));
        }

        private RangeSet.Range selectOffsets(BackupFile file, ArchivedFile archived) {
            RangeSet.Range offsets = new RangeSet.Range(
                            file.getExtent().firstOffset(), file.getExtent().endOffset())
                    .intersect(
                            Math.max(nextOffset, archived.range().fromOffset()),
                            archived.range().endOffset());
            return new RangeSet.Range(offsets.start(), offsets.start() + Math.min(remainingCount, offsets.getLength()));
        }
    }

    /** Returns the first {@code maxCount} files that {@code cursor} needs, by their first offset. Those of different generations may overlap. */
    private Collection<ArchivedFile> listNextFiles(List<ArchivedRange> ranges, RecordCursor cursor, int maxCount)
            throws IOException {
        NavigableSet<ArchivedFile> files = new TreeSet<>(Comparator.<ArchivedFile>comparingLong(
                        archived -> archived.file().getExtent().firstOffset())
                .thenComparing(archived -> archived.file().toString())
                .thenComparingLong(archived -> archived.range().endOffset()));
        for (ArchivedRange range : ranges) {
            // The tail files come first, so that a merge hides no record.
            for (BackupFile.Kind kind : List.of(BackupFile.Kind.TAIL, BackupFile.Kind.RECORDS)) {
                directory.visitFiles(List.of(range.key().getPrefix(kind)), file -> {
                    ArchivedFile archived = new ArchivedFile(file, range);
                    if (cursor.needsFile(archived) && files.add(archived) && files.size() > maxCount) {
                        files.pollLast();
                    }
                });
            }
        }
        return files;
    }

    private void addHistoryRanges(int shard, long maxEndOffset, List<ArchivedRange> ranges) throws IOException {
        long endOffset = maxEndOffset;
        addArchivedRange(shard, endOffset, ranges);
        Backup backup = this;
        while (backup.getCut(shard).generation() != 0) {
            Backup previous = directory.readPredecessor(backup);
            if (previous == null) {
                break;
            }
            if (previous.getCut(shard).generation() != backup.getCut(shard).generation()) {
                BackupManifest.RegainedRecords regained = backup.manifest.findRegainedRecords(shard);
                if (regained != null && directory.hasManifest(regained.backupNumber())) {
                    directory
                            .readBackup(regained.backupNumber())
                            .addHistoryRanges(shard, Math.min(endOffset, regained.endOffset()), ranges);
                }
                List<Long> survivingOffsets = backup.manifest.survivingOffsets();
                endOffset = survivingOffsets.isEmpty() ? 0 : Math.min(endOffset, survivingOffsets.get(shard));
                if (endOffset == 0) {
                    break;
                }
                previous.addArchivedRange(shard, endOffset, ranges);
            }
            backup = previous;
        }
    }

    private void addArchivedRange(int shard, long endOffset, List<ArchivedRange> ranges) {
        checkArchive(shard);
        ranges.add(new ArchivedRange(
                getKey(shard), directory.pruning.getFloor(getKey(shard)).endOffset(), endOffset));
    }

    /** Throws {@link BackupException} if the directory no longer holds all records that it had when this backup ended. */
    void checkArchive(int shard) {
        if (lacksRecords(shard)) {
            throw createIncompleteFailure(
                    shard,
                    "the files hold %d records, expected %d"
                            .formatted(countRecords(shard), getCut(shard).archivedRecordCount()));
        }
    }

    boolean lacksRecords(int shard) {
        return countRecords(shard) < getCut(shard).archivedRecordCount();
    }

    private long countRecords(int shard) {
        return directory
                .getListedFiles(getKey(shard))
                .countRecords(getCut(shard).endOffset());
    }

    List<AppliedEntry> decodeEntries(int shard, byte[] frame) throws IOException {
        return HistoryChunk.decode(FileHeader.of(manifest.metadata().clusterId()), shard, frame);
    }

    BackupManifest.ShardCut getCut(int shard) {
        return manifest.cuts().get(shard);
    }

    ShardFiles getShardFiles(int shard) {
        return directory.getShardFiles(getKey(shard));
    }

    private ShardGeneration getKey(int shard) {
        return new ShardGeneration(shard, getCut(shard).generation());
    }

    private BackupException createIncompleteFailure(int shard, String defect) {
        return directory.createFailure(
                "is incomplete: for shard=%d of backup=%d, %s".formatted(shard, manifest.number(), defect));
    }
}
