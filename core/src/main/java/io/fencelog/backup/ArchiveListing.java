package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.node.call.Archive;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The first files of one shard that have records from {@code fromOffset} on. Its size is bounded, however long the archive is.
 *
 * @param generation that of the shard when the store was listed
 * @param completeOffset every file with a record from {@code fromOffset} up to here is included, and no later backup adds one
 * @param windowGeneration null if all generations were listed. Otherwise the files are only those that answer a reader with this
 *     {@code maxGeneration}
 */
record ArchiveListing(
        ObjectStore store,
        int shard,
        long generation,
        long fromOffset,
        long completeOffset,
        @Nullable Long windowGeneration,
        List<BackupFile> files) {
    private static final int MAX_FILES = 512;

    /** Lists all files of the shard, and adds them to {@code index}. */
    static ArchiveListing listShard(ObjectStore store, Archive.Query query, ArchiveIndex index) throws IOException {
        long fromOffset = query.read().fromOffset();
        MutableBoolean hasEarlierFile = new MutableBoolean();
        List<BackupFile> files =
                listFirstFiles(store, query, List.of(Kind.RECORDS.getPrefix() + query.shard() + "_"), file -> {
                    index.addListedFile(file);
                    hasEarlierFile.value |= file.getExtent().endOffset() <= fromOffset;
                    return true;
                });
        // The records below the trim offset were archived before this listing began.
        long completeOffset = Math.min(
                query.info().trimOffset(),
                files.size() == MAX_FILES ? files.get(MAX_FILES - 1).getExtent().firstOffset() : Long.MAX_VALUE);
        return new ArchiveListing(
                store,
                query.shard(),
                query.info().generation(),
                hasEarlierFile.value ? fromOffset : 0,
                completeOffset,
                null,
                files);
    }

    /** Lists only where {@code index} expects the record. Returns null unless it is there, so only {@link #listShard} reports a lack. */
    static @Nullable ArchiveListing listWindow(
            ObjectStore store, Archive.Query query, long maxGeneration, ArchiveIndex index) throws IOException {
        long fromOffset = query.read().fromOffset();
        ArchiveIndex.Window window = index.findWindow(query.shard(), query.info(), fromOffset, maxGeneration);
        if (window == null) {
            return null;
        }
        List<BackupFile> files = listFirstFiles(store, query, window.getPrefixes(), file -> {
            boolean isInWindow = ShardGeneration.of(file).equals(window.key()) && window.contains(file);
            if (isInWindow) {
                index.addWindowFile(file);
            }
            return isInWindow;
        });
        RangeSet offsets = new RangeSet();
        files.forEach(file -> offsets.addRange(
                file.getExtent().firstOffset(), file.getExtent().endOffset()));
        long completeOffset = Math.min(offsets.findMissing(fromOffset), window.endOffset());
        return completeOffset == fromOffset
                ? null
                : new ArchiveListing(
                        store,
                        query.shard(),
                        query.info().generation(),
                        fromOffset,
                        completeOffset,
                        maxGeneration,
                        files);
    }

    /** Lists the shard's tail files before {@code mergedPrefixes}, so that it misses nothing during a merge. */
    private static List<BackupFile> listFirstFiles(
            ObjectStore store, Archive.Query query, List<String> mergedPrefixes, Predicate<BackupFile> filter)
            throws IOException {
        NavigableSet<BackupFile> files = new TreeSet<>(
                Comparator.<BackupFile>comparingLong(file -> file.getExtent().firstOffset())
                        .thenComparing(BackupFile::toString));
        for (List<String> prefixes : List.of(List.of(Kind.TAIL.getPrefix() + query.shard() + "_"), mergedPrefixes)) {
            store.visitNames(prefixes, name -> {
                BackupFile.parseName(name)
                        .filter(filter)
                        .filter(file -> file.getExtent().endOffset()
                                > Math.max(
                                        query.read().fromOffset(),
                                        file.getExtent().firstOffset()))
                        .ifPresent(files::add);
                if (files.size() > MAX_FILES) {
                    files.pollLast();
                }
            });
        }
        return List.copyOf(files);
    }

    /** Returns whether a new listing would give the same records. */
    boolean canAnswer(ObjectStore otherStore, Archive.Query query, long maxGeneration) {
        long offset = query.read().fromOffset();
        if (otherStore != store
                || query.shard() != shard
                || query.info().generation() != generation
                || (windowGeneration != null && windowGeneration != maxGeneration)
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
