package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.node.call.Archive;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The first files of one shard that have records from {@code fromOffset} on. Its size is bounded, however long the archive is.
 *
 * @param generation that of the shard when the store was listed
 * @param completeOffset every file with a record from {@code fromOffset} up to here is included, and no later backup adds one
 */
record ArchiveListing(
        ObjectStore store, int shard, long generation, long fromOffset, long completeOffset, List<BackupFile> files) {
    private static final int MAX_FILES = 512;

    /** Lists the tail files first, so that it misses nothing during a merge. */
    static ArchiveListing list(ObjectStore store, Archive.Query query) throws IOException {
        long fromOffset = query.read().fromOffset();
        NavigableSet<BackupFile> files = new TreeSet<>(
                Comparator.<BackupFile>comparingLong(file -> file.getExtent().firstOffset())
                        .thenComparing(BackupFile::toString));
        for (Kind kind : List.of(Kind.TAIL, Kind.RECORDS)) {
            store.visitNames(List.of(kind.getPrefix() + query.shard() + "_"), name -> {
                BackupFile.parseName(name)
                        .filter(file -> file.getExtent().endOffset()
                                > Math.max(fromOffset, file.getExtent().firstOffset()))
                        .ifPresent(files::add);
                if (files.size() > MAX_FILES) {
                    files.pollLast();
                }
            });
        }
        // The records below the trim offset were archived before this listing began.
        long completeOffset = Math.min(
                query.info().trimOffset(),
                files.size() == MAX_FILES ? files.last().getExtent().firstOffset() : Long.MAX_VALUE);
        return new ArchiveListing(
                store, query.shard(), query.info().generation(), fromOffset, completeOffset, List.copyOf(files));
    }

    /** Returns whether a new listing would give the same records. */
    boolean canAnswer(ObjectStore otherStore, Archive.Query query) {
        long offset = query.read().fromOffset();
        if (otherStore != store
                || query.shard() != shard
                || query.info().generation() != generation
                || offset < fromOffset) {
            return false;
        }
        BackupFile file = findFile(offset, generation);
        return offset < completeOffset || (file != null && file.getGeneration() == generation);
    }

    /** Returns a file with the record at {@code offset}, of the latest generation up to {@code maxGeneration}; or null. */
    @Nullable
    BackupFile findFile(long offset, long maxGeneration) {
        return files.stream()
                .filter(file -> file.getGeneration() <= maxGeneration
                        && file.getExtent().firstOffset() <= offset
                        && offset < file.getExtent().endOffset())
                .max(Comparator.comparingLong(BackupFile::getGeneration)
                        .thenComparingLong(file -> file.getExtent().endOffset()))
                .orElse(null);
    }

    long findNextOffset(long offset) {
        return files.stream()
                .mapToLong(file -> file.getExtent().firstOffset())
                .filter(firstOffset -> firstOffset > offset)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
