package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Lists only the merged files that restore one backup and that continue it, so the cost follows the retained records and not the age
 * of the archive. A name has its first index in decimal, so the leading digits of an index select a block of indexes. They also select
 * blocks of shorter numbers, which add a ninth to the listing.
 */
final class RecordWindows {
    /** With fewer blocks before the cut, one request for all files of the shard is as cheap. */
    private static final int MIN_BLOCK_COUNT = 4;

    private RecordWindows() {}

    /** The block of the cut and its two neighbors. {@code blockSize} is a power of ten. */
    private record Window(ShardGeneration key, BackupManifest.ShardCut cut, long blockSize) {
        boolean isWhole() {
            return cut.index() / blockSize < MIN_BLOCK_COUNT;
        }

        boolean contains(long index) {
            return isWhole() || Math.abs(index / blockSize - cut.index() / blockSize) <= 1;
        }

        List<String> getPrefixes() {
            String prefix = key.getRecordsPrefix();
            long block = cut.index() / blockSize;
            return isWhole()
                    ? List.of(prefix)
                    : LongStream.rangeClosed(block - 1, block + 1)
                            .mapToObj(digits -> prefix + digits)
                            .toList();
        }
    }

    /** Returns the files of the generations of {@code cuts}. {@code tailFiles} were listed before. */
    static List<BackupFile> listFiles(ObjectStore store, List<BackupManifest.ShardCut> cuts, List<BackupFile> tailFiles)
            throws IOException {
        Map<ShardGeneration, Window> windows = new HashMap<>();
        for (int shard = 0; shard < cuts.size(); shard++) {
            ShardGeneration key = new ShardGeneration(shard, cuts.get(shard).generation());
            windows.put(key, new Window(key, cuts.get(shard), estimateBlockSize(cuts.get(shard))));
        }
        Map<ShardGeneration, List<BackupFile>> tailsByKey = new HashMap<>();
        tailFiles.forEach(tail -> addFile(tailsByKey, tail));
        List<BackupFile> found = new ArrayList<>();
        while (!windows.isEmpty()) {
            Map<ShardGeneration, List<BackupFile>> filesByKey = listWindows(store, windows);
            for (Window window : List.copyOf(windows.values())) {
                List<BackupFile> files = filesByKey.getOrDefault(window.key(), List.of());
                if (window.isWhole() || isSufficient(window, files, tailsByKey.getOrDefault(window.key(), List.of()))) {
                    found.addAll(files);
                    windows.remove(window.key());
                } else {
                    windows.put(window.key(), new Window(window.key(), window.cut(), 10 * window.blockSize()));
                }
            }
        }
        return found;
    }

    /** Assumes that all entries have equally many records. */
    private static long estimateBlockSize(BackupManifest.ShardCut cut) {
        double retainedShare = 1 - (double) cut.trimOffset() / Math.max(1, cut.endOffset());
        double entryCount = Math.max((double) (cut.index() - cut.snapshotIndex()), retainedShare * cut.index());
        long blockSize = 1;
        while (blockSize < entryCount && blockSize <= cut.index()) {
            blockSize *= 10;
        }
        return blockSize;
    }

    private static Map<ShardGeneration, List<BackupFile>> listWindows(
            ObjectStore store, Map<ShardGeneration, Window> windows) throws IOException {
        Map<ShardGeneration, List<BackupFile>> filesByKey = new HashMap<>();
        store.visitNames(
                windows.values().stream()
                        .flatMap(window -> window.getPrefixes().stream())
                        .sorted()
                        .toList(),
                name -> BackupFile.parseName(name)
                        .filter(file -> file.kind() == Kind.RECORDS)
                        .ifPresent(file -> {
                            Window window = windows.get(ShardGeneration.of(file));
                            if (window != null && window.contains(file.getStart())) {
                                addFile(filesByKey, file);
                            }
                        }));
        return filesByKey;
    }

    /** The window must hold the entries of the cut, every file that a merge may read, and the start of the file after the last. */
    private static boolean isSufficient(Window window, Collection<BackupFile> merged, Collection<BackupFile> tails) {
        ShardFiles files = new ShardFiles(window.key().shard(), window.key().generation(), Pruning.Floor.NONE);
        tails.forEach(files::addFile);
        merged.forEach(files::addFile);
        BackupManifest.ShardCut cut = window.cut();
        return files.findEntryDefect(cut) == null
                && files.findMissingIndex(cut.index()) > cut.index()
                && tails.stream().allMatch(tail -> window.contains(tail.getStart()))
                && window.contains(
                        files.records.lastEntry().getValue().getExtent().lastIndex() + 1);
    }

    private static void addFile(Map<ShardGeneration, List<BackupFile>> filesByKey, BackupFile file) {
        filesByKey
                .computeIfAbsent(ShardGeneration.of(file), unused -> new ArrayList<>())
                .add(file);
    }
}
