package io.fencelog.backup;

import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.DirectoryStore;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The backups of one cluster instance, as they were when the directory was opened. Reading needs no lock, because complete files never change. */
public final class BackupDirectory {
    final ObjectStore store;
    final Pruning pruning;

    /** The sequence number of {@link #pruning}; 0 if the directory was never pruned. */
    final long pruningNumber;

    /** The highest number of a backup that was completed, whether or not its manifest is present; 0 if none. */
    final long latestNumber;

    final BackupInstance instance;

    private final List<BackupFile> files = new ArrayList<>();
    private final NavigableMap<Long, BackupFile> manifests = new TreeMap<>();
    private final Map<ShardGeneration, ShardFiles> filesByShard = new ConcurrentHashMap<>();

    /** Receives the parts of a file in order. A {@link DamagedFileException} is reported as damage to that file. */
    @FunctionalInterface
    interface Visitor<T> {
        void visit(T part) throws IOException;
    }

    /**
     * A listing is not atomic, so each one follows those of the files that depend on it: a completion needs its manifest, a
     * manifest needs its data, a deleted tail file its merged file, and any other deletion its pruning.
     */
    private BackupDirectory(ObjectStore store, boolean listsAllManifests) throws IOException {
        this.store = store;
        instance = BackupInstance.read(store);
        files.add(instance.file());
        files.addAll(listFiles(store, Kind.COMPLETION));
        List<BackupFile> latestManifests =
                listsAllManifests ? List.of() : listManifestsFrom(findMaxNumber(files, Kind.COMPLETION));
        files.addAll(latestManifests.isEmpty() ? listFiles(store, Kind.MANIFEST) : latestManifests);
        latestNumber = Math.max(findMaxNumber(files, Kind.COMPLETION), findMaxNumber(files, Kind.MANIFEST));
        files.addAll(listFiles(store, Kind.TAIL));
        files.addAll(listFiles(store, Kind.RECORDS, Kind.STATE, Kind.KEYS));
        files.addAll(listFiles(store, Kind.PRUNING));
        pruningNumber = findMaxNumber(files, Kind.PRUNING);
        pruning = pruningNumber == 0 ? Pruning.NONE : readPruning(pruningNumber);
        for (BackupFile file : files) {
            if (file.kind().belongsToShard()) {
                getShardFiles(ShardGeneration.of(file)).addFile(file);
            } else if (file.kind() == Kind.MANIFEST && pruning.keepsManifest(file.getNumber())) {
                manifests.put(file.getNumber(), file);
            }
        }
    }

    public static BackupDirectory open(ObjectStore store) throws IOException {
        return open(store, true);
    }

    public static BackupDirectory open(Disk disk) throws IOException {
        return open(new DirectoryStore(disk));
    }

    /** Without {@code listsAllManifests}, the result may know only the latest backup, and its cost does not depend on the others. */
    static BackupDirectory open(ObjectStore store, boolean listsAllManifests) throws IOException {
        BackupDirectory directory = new BackupDirectory(store, listsAllManifests);
        // A prune has passed all listed manifests.
        boolean isOutdated = directory.pruningNumber > 0 && directory.latestNumber < directory.pruning.firstNumber();
        return isOutdated ? new BackupDirectory(store, listsAllManifests) : directory;
    }

    static List<BackupFile> listFiles(ObjectStore store, Kind... kinds) throws IOException {
        return listByPrefix(store, Arrays.stream(kinds).map(Kind::getPrefix).toList());
    }

    private static List<BackupFile> listByPrefix(ObjectStore store, List<String> prefixes) throws IOException {
        return store.listNames(prefixes).stream()
                .flatMap(name -> BackupFile.parseName(name).stream())
                .toList();
    }

    static long findMaxNumber(List<BackupFile> files, Kind kind) {
        return files.stream()
                .filter(file -> file.kind() == kind)
                .mapToLong(BackupFile::getNumber)
                .max()
                .orElse(0);
    }

    private List<BackupFile> listManifestsFrom(long firstNumber) throws IOException {
        List<BackupFile> found = new ArrayList<>();
        long number = firstNumber;
        while (found.addAll(listByPrefix(store, List.of(Kind.MANIFEST.getPrefix() + number + "_")))) {
            number++;
        }
        return found;
    }

    /** Returns the numbers of the complete backups that are not pruned, in ascending order. */
    public List<Long> getBackupNumbers() {
        return List.copyOf(manifests.tailMap(pruning.firstNumber()).keySet());
    }

    boolean hasManifest(long number) {
        return manifests.containsKey(number);
    }

    /**
     * Returns an earlier backup such that all backups after it, up to {@code backup}, have the same generations. Returns null
     * if there is none, or if its manifest is missing.
     */
    @Nullable
    Backup readPredecessor(Backup backup) throws IOException {
        long number = Math.min(
                backup.lineage.sameGenerationsSince(), backup.getManifest().number() - 1);
        Long found = number >= pruning.firstNumber() ? Long.valueOf(number) : manifests.floorKey(number);
        return found != null && hasManifest(found) ? readBackup(found) : null;
    }

    /** Returns each backup up to {@code last} with which a generation ends or starts, in ascending order. */
    List<Backup> readGenerationBoundaries(Backup last) throws IOException {
        NavigableMap<Long, Backup> boundaries = new TreeMap<>();
        Backup later = last;
        for (Backup earlier = readPredecessor(later); earlier != null; earlier = readPredecessor(later)) {
            if (!earlier.getManifest().hasSameGenerations(later.getManifest())) {
                boundaries.put(earlier.getManifest().number(), earlier);
                boundaries.put(later.getManifest().number(), later);
            }
            later = earlier;
        }
        return List.copyOf(boundaries.values());
    }

    public Backup readLatestBackup() throws IOException {
        if (manifests.isEmpty()) {
            throw createFailure(
                    "is incomplete: it has no manifest; run `backup create` again to finish its first backup");
        }
        if (manifests.lastKey() < latestNumber) {
            throw createFailure(
                    "lacks the manifest of its latest backup=%d; put the file back, or select an earlier backup with --backup"
                            .formatted(latestNumber));
        }
        return readBackup(latestNumber);
    }

    public Backup readBackup(long number) throws IOException {
        BackupFile file = manifests.get(number);
        if (file == null) {
            throw createFailure("has no manifest of backup=" + number
                    + (pruning.keepsManifest(number) || number < 1
                            ? ""
                            : "; the backups before " + pruning.firstNumber() + " were pruned"));
        }
        List<Backup> decoded = new ArrayList<>();
        openFile(file, reader -> {
            BackupManifest manifest = BackupManifest.decode(reader.readFrame());
            BackupLineage lineage = file.hasFixedName()
                    ? BackupLineage.decode(reader.readFrame(), number)
                    : new BackupLineage(number, 0);
            if (reader.hasFrame()) {
                throw new DamagedFileException("it has a frame after the manifest");
            }
            decoded.add(new Backup(this, manifest, lineage, reader.getChecksum()));
        });
        return decoded.get(0);
    }

    Pruning readPruning(long number) throws IOException {
        List<Pruning> decoded = new ArrayList<>();
        openFile(
                BackupFile.withFixedName(Kind.PRUNING, number),
                reader -> decoded.add(Pruning.decode(reader.readFrame())));
        return decoded.get(0);
    }

    /** Returns the name of the checkpoint that keeps the records which this directory lacks. */
    public String getConsumerName() {
        return instance.getConsumerName();
    }

    /** Omits the files with fixed names, which are small. */
    public long getTotalBytes() {
        return files.stream().mapToLong(BackupFile::fileBytes).sum();
    }

    List<BackupFile> getFiles() {
        return files;
    }

    ShardFiles getShardFiles(int shard, long generation) {
        return getShardFiles(new ShardGeneration(shard, generation));
    }

    ShardFiles getShardFiles(ShardGeneration key) {
        return filesByShard.computeIfAbsent(
                key, unused -> new ShardFiles(key.shard(), key.generation(), pruning.getFloor(key)));
    }

    BackupFileWriter startFile(Kind kind) {
        return new BackupFileWriter(store, getInstanceId(), kind);
    }

    void deleteFiles(List<BackupFile> obsolete) throws IOException {
        store.deleteObjects(obsolete.stream().map(BackupFile::toString).toList());
    }

    boolean hasFile(BackupFile file) throws IOException {
        return store.readRange(file.toString(), 0, 1) != null;
    }

    void readFrames(BackupFile file, Visitor<byte[]> visitor) throws IOException {
        openFile(file, reader -> visitFrames(reader, visitor));
    }

    static void visitFrames(BackupFileReader reader, Visitor<byte[]> visitor) throws IOException {
        while (reader.hasFrame()) {
            visitor.visit(reader.readFrame());
        }
    }

    /** Checks that {@code file} is present with its size and header. */
    void checkFile(BackupFile file) throws IOException {
        if (!tryOpenFile(file, BackupFile.HEADER_BYTES, reader -> {}) && file.kind() != Kind.TAIL) {
            throw createDeletionFailure(file);
        }
    }

    /** Checks the size and the header of {@code file}, and passes its reader to {@code visitor}. */
    void openFile(BackupFile file, Visitor<BackupFileReader> visitor) throws IOException {
        if (!tryOpenFile(file, BackupFileReader.RANGE_BYTES, visitor)) {
            throw createDeletionFailure(file);
        }
    }

    /** As {@link #openFile}, but if a follower has merged {@code file} since the listing, it opens and returns the merged file. */
    BackupFile openRecordFile(BackupFile file, Visitor<BackupFileReader> visitor) throws IOException {
        if (tryOpenFile(file, BackupFileReader.RANGE_BYTES, visitor)) {
            return file;
        }
        String prefix = Kind.RECORDS.getPrefix() + file.getShard() + "_" + file.getGeneration() + "_";
        BackupFile merged = listByPrefix(store, List.of(prefix)).stream()
                .filter(candidate -> candidate.contains(file))
                .max(Comparator.comparingLong(candidate -> candidate.getExtent().lastIndex()))
                .orElseThrow(() -> createDeletionFailure(file));
        openFile(merged, visitor);
        return merged;
    }

    /** Returns false if {@code file} is missing. */
    boolean tryOpenFile(BackupFile file, int rangeBytes, Visitor<BackupFileReader> visitor) throws IOException {
        try {
            BackupFileReader reader = BackupFileReader.open(store, file, rangeBytes);
            if (reader != null) {
                reader.checkHeader(getInstanceId());
                visitor.visit(reader);
            }
            return reader != null;
        } catch (DamagedFileException e) {
            throw BackupException.ofDamage(store, file, e);
        }
    }

    private BackupException createDeletionFailure(BackupFile file) {
        return new DeletedFileException(formatFinding(
                "no longer has file=%s; if `backup prune` has deleted it meanwhile, run this command again"
                        .formatted(file)));
    }

    BackupException createFailure(String predicate) {
        return new BackupException(formatFinding(predicate));
    }

    String formatFinding(String predicate) {
        return "backupDirectory=" + store + " " + predicate;
    }

    long getInstanceId() {
        return instance.getInstanceId();
    }
}
