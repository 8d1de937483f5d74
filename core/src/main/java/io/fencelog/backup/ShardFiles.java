package io.fencelog.backup;

import io.fencelog.storage.segment.Extent;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The files of one shard in one generation. Invariant: the record files do not overlap, and hold only committed entries. */
final class ShardFiles {
    final int shard;
    final long generation;
    final NavigableMap<Long, BackupFile> snapshots = new TreeMap<>();
    final NavigableMap<Long, BackupFile> records = new TreeMap<>();

    ShardFiles(int shard, long generation) {
        this.shard = shard;
        this.generation = generation;
    }

    void addFile(BackupFile file) {
        (file.kind() == BackupFile.Kind.STATE ? snapshots : records).put(file.getStart(), file);
    }

    /** Returns the record files with retained records, or with entries between the snapshot and {@code index}. */
    List<BackupFile> selectRecordFiles(long snapshotIndex, long index, long trimOffset) {
        return records.headMap(index, true).values().stream()
                .filter(file -> Math.min(index, file.getExtent().lastIndex()) > snapshotIndex
                        || file.getExtent().endOffset() > trimOffset)
                .toList();
    }

    /** Returns the first index from {@code fromIndex} on whose entry is not stored. */
    long findMissingIndex(long fromIndex) {
        return findMissing(fromIndex, Extent::firstIndex, extent -> extent.lastIndex() + 1);
    }

    /** Returns the first offset from {@code fromOffset} on whose record is not stored. */
    long findMissingOffset(long fromOffset) {
        return findMissing(fromOffset, Extent::firstOffset, Extent::endOffset);
    }

    long countRecords(long endOffset) {
        return records.values().stream()
                .map(BackupFile::getExtent)
                .mapToLong(extent -> Math.max(0, Math.min(endOffset, extent.endOffset()) - extent.firstOffset()))
                .sum();
    }

    /** Requires the snapshot at {@code snapshotIndex}. */
    BackupManifest.ShardCut createCut(long snapshotIndex, long index, long trimOffset, long endOffset) {
        CRC32C checksum = new CRC32C();
        selectRestoredFiles(snapshotIndex, index, trimOffset)
                .forEach(file -> checksum.update(file.toString().getBytes(StandardCharsets.US_ASCII)));
        return new BackupManifest.ShardCut(
                generation, index, trimOffset, endOffset, snapshotIndex, checksum.getValue(), countRecords(endOffset));
    }

    List<BackupFile> selectRestoredFiles(long snapshotIndex, long index, long trimOffset) {
        return Stream.concat(
                        Stream.of(getSnapshot(snapshotIndex)),
                        selectRecordFiles(snapshotIndex, index, trimOffset).stream())
                .toList();
    }

    BackupFile getSnapshot(long snapshotIndex) {
        return Objects.requireNonNull(snapshots.get(snapshotIndex));
    }

    /** Returns why these files cannot restore {@code cut}, or null. It reads no file. */
    @Nullable
    String findDefect(BackupManifest.ShardCut cut) {
        if (!snapshots.containsKey(cut.snapshotIndex())) {
            return "the snapshot at index=" + cut.snapshotIndex() + " is missing";
        }
        long missingOffset = findMissingOffset(cut.trimOffset());
        if (missingOffset < cut.endOffset()) {
            return "the file with the record at offset=" + missingOffset + " is missing";
        }
        long missingIndex = findMissingIndex(cut.snapshotIndex() + 1);
        if (missingIndex <= cut.index()) {
            return "the file with the entry at index=" + missingIndex + " is missing";
        }
        return createCut(cut.snapshotIndex(), cut.index(), cut.trimOffset(), cut.endOffset())
                                .filesChecksum()
                        == cut.filesChecksum()
                ? null
                : "the files are not those whose checksum the manifest holds";
    }

    private long findMissing(long fromPosition, ToLongFunction<Extent> start, ToLongFunction<Extent> end) {
        long position = fromPosition;
        for (BackupFile file : records.values()) {
            if (start.applyAsLong(file.getExtent()) <= position) {
                position = Math.max(position, end.applyAsLong(file.getExtent()));
            }
        }
        return position;
    }
}
