package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.RecordPages;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** One complete backup of a directory. */
public final class Backup {
    final BackupDirectory directory;

    /** The checksum of the manifest, which tells this backup from every other. */
    final long checksum;

    private final BackupManifest manifest;

    Backup(BackupDirectory directory, BackupManifest manifest, long checksum) {
        this.directory = directory;
        this.manifest = manifest;
        this.checksum = checksum;
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    /** Throws {@link BackupException} if a file that a restore reads is missing. */
    public void checkComplete() {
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
        Limits.checkRange("shard", shard, 0, manifest.cuts().size() - 1L);
        Limits.checkRange("fromOffset", fromOffset, 0, Long.MAX_VALUE);
        Limits.checkRange("maxRecords", maxRecords, 1, Long.MAX_VALUE);
        long nextOffset = fromOffset;
        long remainingCount = maxRecords;
        for (ArchivedFile archived : findArchivedFiles(shard)) {
            long firstOffset = Math.max(nextOffset, archived.file().getExtent().firstOffset());
            long count = Math.min(remainingCount, archived.endOffset() - firstOffset);
            if (count > 0) {
                nextOffset = firstOffset + count;
                remainingCount -= count;
                readEntries(
                        archived.file(),
                        entries -> consumer.accept(entries.stream()
                                .filter(entry ->
                                        entry.getEndOffset() > firstOffset && entry.firstOffset() < firstOffset + count)
                                .flatMap(entry -> RecordPages.decodeRecords(shard, entry).stream())
                                .filter(record ->
                                        record.offset() >= firstOffset && record.offset() < firstOffset + count)
                                .toList()));
            }
        }
    }

    /** A file whose records below {@code endOffset} belong to this backup's history. */
    private record ArchivedFile(BackupFile file, long endOffset) {}

    /** Returns the files of this and earlier generations by their first offset. Those of different generations may overlap. */
    private List<ArchivedFile> findArchivedFiles(int shard) throws IOException {
        List<ArchivedFile> files = new ArrayList<>();
        addHistoryFiles(shard, getCut(shard).endOffset(), files);
        files.sort(
                Comparator.comparingLong(archived -> archived.file().getExtent().firstOffset()));
        return files;
    }

    private void addHistoryFiles(int shard, long maxEndOffset, List<ArchivedFile> files) throws IOException {
        long endOffset = maxEndOffset;
        addArchivedFiles(shard, endOffset, files);
        Backup backup = this;
        while (backup.getCut(shard).generation() != 0 && directory.hasManifest(backup.manifest.number() - 1)) {
            Backup previous = directory.readBackup(backup.manifest.number() - 1);
            if (previous.getCut(shard).generation() != backup.getCut(shard).generation()) {
                BackupManifest.RegainedRecords regained = backup.manifest.findRegainedRecords(shard);
                if (regained != null && directory.hasManifest(regained.backupNumber())) {
                    directory
                            .readBackup(regained.backupNumber())
                            .addHistoryFiles(shard, Math.min(endOffset, regained.endOffset()), files);
                }
                List<Long> survivingOffsets = backup.manifest.survivingOffsets();
                endOffset = survivingOffsets.isEmpty() ? 0 : Math.min(endOffset, survivingOffsets.get(shard));
                if (endOffset == 0) {
                    break;
                }
                previous.addArchivedFiles(shard, endOffset, files);
            }
            backup = previous;
        }
    }

    private void addArchivedFiles(int shard, long endOffset, List<ArchivedFile> files) {
        checkArchive(shard);
        for (BackupFile file : getShardFiles(shard).records.values()) {
            files.add(
                    new ArchivedFile(file, Math.min(endOffset, file.getExtent().endOffset())));
        }
    }

    /** Throws {@link BackupException} if the directory no longer holds all records that it had when this backup ended. */
    void checkArchive(int shard) {
        BackupManifest.ShardCut cut = getCut(shard);
        long recordCount = getShardFiles(shard).countRecords(cut.endOffset());
        if (recordCount != cut.archivedRecordCount()) {
            throw createIncompleteFailure(
                    shard, "the files hold %d records, expected %d".formatted(recordCount, cut.archivedRecordCount()));
        }
    }

    void readEntries(BackupFile file, BackupDirectory.Visitor<List<AppliedEntry>> visitor) throws IOException {
        FileHeader header = FileHeader.of(manifest.metadata().clusterId());
        directory.readFrames(file, frame -> visitor.visit(HistoryChunk.decode(header, (int) file.getShard(), frame)));
    }

    BackupManifest.ShardCut getCut(int shard) {
        return manifest.cuts().get(shard);
    }

    ShardFiles getShardFiles(int shard) {
        return directory.getShardFiles(shard, getCut(shard).generation());
    }

    private BackupException createIncompleteFailure(int shard, String defect) {
        return directory.createFailure(
                "is incomplete: for shard=%d of backup=%d, %s".formatted(shard, manifest.number(), defect));
    }
}
