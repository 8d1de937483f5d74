package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LogEntry;
import io.fencelog.raft.BinarySearch;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.segment.Extent;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Deletes old backups, and optionally old records.
 *
 * <p>Invariant: it keeps the latest backup, and deletes only files that precede what the kept backups need. Within a generation,
 * the snapshot, the key chain and the trim offset of a later backup are never lower, so a writer may run beside it.
 */
public final class BackupPruner {
    /** About 50 MB of heap. */
    private static final int MAX_LISTED_FILES = 200_000;

    /** The last listed file of a shard stays until the next round. */
    private static final int MIN_FILES_PER_SHARD = 4;

    private final BackupDirectory directory;
    private final Backup latest;
    private final long keepSinceMillis;

    /** For each generation that a kept backup restores, the first such cut. */
    private final Map<ShardGeneration, BackupManifest.ShardCut> firstKeptCuts = new HashMap<>();

    /** The generations that only pruned backups have. Any other belongs to a backup that may still be running. */
    private final Set<ShardGeneration> endedGenerations = new HashSet<>();

    private boolean hasUnlistedWork;

    /** What one prune has deleted. {@code firstBackup} is the oldest that remains. */
    public record Result(long firstBackup, long backupCount, long recordCount, int fileCount, long bytes) {
        Result add(Result later) {
            return new Result(
                    later.firstBackup,
                    backupCount + later.backupCount,
                    recordCount + later.recordCount,
                    fileCount + later.fileCount,
                    bytes + later.bytes);
        }
    }

    private BackupPruner(BackupDirectory directory, long keepSinceMillis) throws IOException {
        this.directory = directory;
        this.keepSinceMillis = keepSinceMillis;
        latest = directory.readLatestBackup();
    }

    /**
     * Deletes the backups from before {@code keepSinceMillis}, and with {@code deletesRecords} the files of records from before
     * that time which no kept backup needs.
     */
    public static Result prune(ObjectStore store, long keepSinceMillis, boolean deletesRecords) throws IOException {
        return prune(store, keepSinceMillis, deletesRecords, MAX_LISTED_FILES);
    }

    /** Holds the names of about {@code maxListedFiles} old files at a time, and starts again while it deletes all of a shard's. */
    public static Result prune(ObjectStore store, long keepSinceMillis, boolean deletesRecords, int maxListedFiles)
            throws IOException {
        // Taking the lock would create a missing directory.
        if (BackupDirectory.listFiles(store, Kind.INSTANCE).isEmpty()) {
            throw new BackupException("backupDirectory=" + store + " holds no backup");
        }
        try (Closeable unused = store.acquireLock(ObjectStore.Role.PRUNER)) {
            Result total = new Result(0, 0, 0, 0, 0);
            BackupPruner pruner;
            do {
                pruner = new BackupPruner(BackupDirectory.open(store, BackupDirectory.Scope.LATEST), keepSinceMillis);
                total = total.add(pruner.prune(
                        deletesRecords
                                ? Math.max(
                                        MIN_FILES_PER_SHARD,
                                        maxListedFiles
                                                / pruner.latest
                                                        .getManifest()
                                                        .cuts()
                                                        .size())
                                : 0));
            } while (pruner.hasUnlistedWork);
            return total;
        }
    }

    /** Deletes no record if {@code maxFilesPerShard} is 0. */
    private Result prune(int maxFilesPerShard) throws IOException {
        Pruning previous = directory.pruning;
        Backup first = findFirstKeptBackup();
        long firstNumber = first.getManifest().number();
        // An older backup may be the only one that restores.
        latest.checkComplete();
        Set<Long> boundaryNumbers = classifyGenerations(first);
        Map<ShardGeneration, Pruning.Floor> floors = new HashMap<>(previous.floors());
        Map<ShardGeneration, NavigableSet<BackupFile>> oldestFiles =
                maxFilesPerShard == 0 ? Map.of() : listOldestFiles(maxFilesPerShard);
        if (maxFilesPerShard > 0) {
            Stream.concat(firstKeptCuts.keySet().stream(), endedGenerations.stream())
                    .forEach(key -> floors.put(
                            key,
                            findFloor(
                                    key,
                                    oldestFiles.getOrDefault(key, Collections.emptyNavigableSet()),
                                    maxFilesPerShard)));
            floors.values().removeIf(Pruning.Floor.NONE::equals);
        }
        Pruning pruning = new Pruning(firstNumber, boundaryNumbers, floors);
        if (!pruning.equals(previous)) {
            writePruning(pruning);
        }
        List<BackupFile> obsolete = Stream.concat(
                        directory.getFiles().stream(),
                        oldestFiles.values().stream().flatMap(Set::stream))
                .filter(file -> isObsolete(file, pruning))
                .distinct()
                .toList();
        hasUnlistedWork = oldestFiles.values().stream()
                .anyMatch(files -> files.size() == maxFilesPerShard
                        && files.stream()
                                        .filter(file -> isObsolete(file, pruning))
                                        .count()
                                >= maxFilesPerShard / 2);
        directory.deleteFiles(obsolete);
        return new Result(
                firstNumber,
                firstNumber - previous.firstNumber(),
                countRecords(pruning) - countRecords(previous),
                obsolete.size(),
                obsolete.stream().mapToLong(BackupFile::fileBytes).sum());
    }

    private Backup findFirstKeptBackup() throws IOException {
        List<Long> numbers = directory.getBackupNumbers();
        int index = BinarySearch.findFirstIndex(numbers.size() - 1, candidate -> {
            try {
                return directory
                                .readBackup(numbers.get(candidate))
                                .getManifest()
                                .timeMillis()
                        >= keepSinceMillis;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return directory.readBackup(numbers.get(index));
    }

    /** Returns the pruned backups whose manifests tell which records each generation shares with the one before it. */
    private Set<Long> classifyGenerations(Backup first) throws IOException {
        long firstNumber = first.getManifest().number();
        // A missing manifest would hide the generations before it.
        List<Long> numbers = directory.getBackupNumbers();
        if (numbers.size() != latest.getManifest().number() - directory.pruning.firstNumber() + 1) {
            throw directory.createFailure("lacks a manifest, so nothing was pruned; see `backup verify`");
        }
        Set<Long> boundaryNumbers = new TreeSet<>(directory.pruning.boundaryNumbers());
        List<Backup> backups = new ArrayList<>(List.of(first));
        backups.addAll(directory.readGenerationBoundaries(latest));
        for (Backup backup : backups) {
            boolean isKept = backup.getManifest().number() >= firstNumber;
            for (int shard = 0; shard < backup.getManifest().cuts().size(); shard++) {
                ShardGeneration key =
                        new ShardGeneration(shard, backup.getCut(shard).generation());
                if (isKept) {
                    firstKeptCuts.putIfAbsent(key, backup.getCut(shard));
                } else {
                    endedGenerations.add(key);
                    boundaryNumbers.add(backup.getManifest().number());
                }
            }
        }
        endedGenerations.removeAll(firstKeptCuts.keySet());
        return boundaryNumbers;
    }

    /** Streams the names of all merged files, and keeps the first {@code maxCount} of each shard and generation. */
    private Map<ShardGeneration, NavigableSet<BackupFile>> listOldestFiles(int maxCount) throws IOException {
        Map<ShardGeneration, NavigableSet<BackupFile>> filesByKey = new HashMap<>();
        directory.store.visitNames(
                List.of(Kind.RECORDS.getPrefix()),
                name -> BackupFile.parseName(name).ifPresent(file -> {
                    NavigableSet<BackupFile> files = filesByKey.computeIfAbsent(
                            ShardGeneration.of(file),
                            unused -> new TreeSet<>(Comparator.comparingLong(BackupFile::getStart)
                                    .thenComparing(BackupFile::toString)));
                    files.add(file);
                    if (files.size() > maxCount) {
                        files.pollLast();
                    }
                }));
        return filesByKey;
    }

    /** The manifests of an earlier prune are gone, so only the entries themselves tell their age. */
    private Pruning.Floor findFloor(ShardGeneration key, NavigableSet<BackupFile> oldestFiles, int maxCount) {
        ShardFiles files = new ShardFiles(key.shard(), key.generation(), directory.pruning.getFloor(key));
        // Unlisted files may start here.
        long maxStart = oldestFiles.size() == maxCount ? oldestFiles.last().getStart() : Long.MAX_VALUE;
        Stream.concat(directory.getListedFiles(key).getTailFiles().stream(), oldestFiles.stream())
                .filter(file -> file.getStart() <= maxStart)
                .forEach(files::addFile);
        BackupManifest.ShardCut cut = firstKeptCuts.get(key);
        List<BackupFile> unneeded = files.records.values().stream()
                .takeWhile(file -> file.getStart() < maxStart && (cut == null || files.isExpendable(file, cut)))
                .toList();
        int oldCount =
                BinarySearch.findFirstIndex(unneeded.size(), index -> !startsBeforeKeptTime(unneeded.get(index)));
        // Files may overlap, so more than one can start before that time and end after it.
        while (oldCount > 0 && !endsBeforeKeptTime(unneeded.get(oldCount - 1))) {
            oldCount--;
        }
        if (oldCount == 0) {
            return files.floor;
        }
        Extent last = unneeded.get(oldCount - 1).getExtent();
        // A file that overlaps the last pruned one may hold later entries, which the next prune judges.
        return new Pruning.Floor(last.lastIndex(), last.endOffset(), files.countRecords(last.endOffset()));
    }

    private boolean startsBeforeKeptTime(BackupFile file) {
        return readTimes(file, 1).stream().findFirst().orElse(Long.MAX_VALUE) < keepSinceMillis;
    }

    private boolean endsBeforeKeptTime(BackupFile file) {
        return readTimes(file, Integer.MAX_VALUE).stream().allMatch(millis -> millis < keepSinceMillis);
    }

    /** Returns the log times of at least the first {@code minCount} entries that have one. They never decrease within a shard. */
    private List<Long> readTimes(BackupFile file, int minCount) {
        List<Long> times = new ArrayList<>();
        try {
            directory.openRecordFile(file, reader -> {
                while (reader.hasFrame() && times.size() < minCount) {
                    latest.decodeEntries((int) file.getShard(), reader.readFrame()).stream()
                            .map(AppliedEntry::entry)
                            .filter(entry -> entry.kind() == LogEntry.Kind.COMMANDS)
                            .forEach(entry -> times.add(new CommandCursor(entry).getTimestampMillis()));
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return times;
    }

    private void writePruning(Pruning pruning) {
        BackupFile file = BackupFile.withFixedName(Kind.PRUNING, directory.pruningNumber + 1);
        if (!BackupFileWriter.writeIfAbsent(
                directory.store, directory.getInstanceId(), file, List.of(pruning.encode()))) {
            throw new BackupConflictException(
                    directory.formatFinding("was pruned by another process meanwhile; run this command again"));
        }
    }

    /** Includes the files that a killed prune has left. */
    private boolean isObsolete(BackupFile file, Pruning pruning) {
        return switch (file.kind()) {
            case MANIFEST -> !pruning.keepsManifest(file.getNumber());
            case COMPLETION -> file.getNumber() < pruning.firstNumber();
            case RECORDS, TAIL ->
                file.getExtent().lastIndex()
                        <= pruning.getFloor(ShardGeneration.of(file)).lastIndex();
            case STATE -> precedesKeptCuts(file, cut -> file.getStart() < cut.snapshotIndex());
            case KEYS, KEYSET -> precedesKeptCuts(file, cut -> file.getKeyChainId() < cut.keyChainId());
            case INSTANCE, CLAIM, FOLLOWED, PRUNING -> false;
        };
    }

    private boolean precedesKeptCuts(BackupFile file, Predicate<BackupManifest.ShardCut> precedesCut) {
        BackupManifest.ShardCut cut = firstKeptCuts.get(ShardGeneration.of(file));
        return cut == null ? endedGenerations.contains(ShardGeneration.of(file)) : precedesCut.test(cut);
    }

    private static long countRecords(Pruning pruning) {
        return pruning.floors().values().stream()
                .mapToLong(Pruning.Floor::recordCount)
                .sum();
    }
}
