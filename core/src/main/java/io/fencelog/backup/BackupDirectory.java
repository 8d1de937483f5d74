package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.DirectoryStore;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.segment.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

    private final Scope scope;
    private final List<BackupFile> files = new ArrayList<>();
    /** The size of the merged files that {@link #files} omits. */
    private long oldRecordBytes;

    private final NavigableMap<Long, BackupFile> manifests = new TreeMap<>();
    private final Map<ShardGeneration, ShardFiles> filesByShard = new ConcurrentHashMap<>();

    /** The generations whose needed merged files are known by name, or null for all. The others are listed on their first use. */
    private final @Nullable Set<ShardGeneration> listedKeys;

    /**
     * What a listing covers.
     *
     * @param listsAllManifests without it, the directory may know only the latest backup
     * @param listsAllRecords with it, the directory knows the offsets of all merged files, and the names of those that a kept backup
     *     restores. Without it, the merged files are those that restore and continue {@code backupNumber}, or else the latest backup
     * @param shard the only one whose files are listed, or null for all
     */
    record Scope(
            boolean listsAllManifests,
            boolean listsAllRecords,
            @Nullable Long backupNumber,
            @Nullable Integer shard) {
        static final Scope LATEST = new Scope(true, false, null, null);
        static final Scope WRITER = new Scope(false, false, null, null);

        List<String> getPrefixes(Kind... kinds) {
            return Arrays.stream(kinds)
                    .map(kind -> kind.getPrefix() + (shard == null ? "" : shard + "_"))
                    .toList();
        }
    }

    /** Receives the parts of a file in order. A {@link DamagedFileException} is reported as damage to that file. */
    @FunctionalInterface
    interface Visitor<T> {
        void visit(T part) throws IOException;
    }

    /**
     * A listing is not atomic, so each one follows those of the files that depend on it: a completion needs its manifest, a
     * manifest needs its data, a deleted tail file its merged file, and any other deletion its pruning.
     */
    private BackupDirectory(ObjectStore store, Scope scope) throws IOException {
        this.store = store;
        this.scope = scope;
        instance = BackupInstance.read(store);
        files.add(instance.file());
        files.addAll(listFiles(store, Kind.COMPLETION));
        List<BackupFile> latestManifests =
                scope.listsAllManifests() ? List.of() : listManifestsFrom(findMaxNumber(files, Kind.COMPLETION));
        files.addAll(latestManifests.isEmpty() ? listFiles(store, Kind.MANIFEST) : latestManifests);
        latestNumber = Math.max(findMaxNumber(files, Kind.COMPLETION), findMaxNumber(files, Kind.MANIFEST));
        List<BackupManifest.ShardCut> cuts = findCuts(
                scope.listsAllRecords()
                        ? readLatestPruning().firstNumber()
                        : Objects.requireNonNullElse(scope.backupNumber(), latestNumber));
        List<BackupFile> tails = listByPrefix(store, scope.getPrefixes(Kind.TAIL));
        files.addAll(tails);
        Map<ShardGeneration, RangeSet> oldOffsets = new HashMap<>();
        if (scope.listsAllRecords() || cuts.isEmpty()) {
            visitMergedFiles(file -> addMergedFile(file, cuts, oldOffsets));
        } else {
            files.addAll(RecordWindows.listFiles(store, cuts, tails));
        }
        files.addAll(listByPrefix(store, scope.getPrefixes(Kind.STATE, Kind.KEYS, Kind.KEYSET)));
        files.addAll(listFiles(store, Kind.PRUNING));
        pruningNumber = findMaxNumber(files, Kind.PRUNING);
        pruning = pruningNumber == 0 ? Pruning.NONE : readPruning(pruningNumber);
        for (BackupFile file : files) {
            if (file.kind().belongsToShard()) {
                getListedFiles(ShardGeneration.of(file)).addFile(file);
            } else if (file.kind() == Kind.MANIFEST && pruning.keepsManifest(file.getNumber())) {
                manifests.put(file.getNumber(), file);
            }
        }
        oldOffsets.forEach((key, offsets) -> getListedFiles(key).addOffsets(offsets));
        listedKeys = cuts.isEmpty() ? null : new HashSet<>();
        for (int shard = 0; shard < cuts.size(); shard++) {
            ShardGeneration key = new ShardGeneration(shard, cuts.get(shard).generation());
            Objects.requireNonNull(listedKeys).add(key);
            if (!scope.listsAllRecords()) {
                getListedFiles(key).adoptRecordCount(cuts.get(shard));
            }
        }
    }

    /** Keeps only the offsets of {@code file}, unless it is of the generation of {@code firstCuts} and a backup from there on may need it. */
    private void addMergedFile(
            BackupFile file, List<BackupManifest.ShardCut> firstCuts, Map<ShardGeneration, RangeSet> oldOffsets) {
        BackupManifest.ShardCut cut = file.getShard() < firstCuts.size() ? firstCuts.get((int) file.getShard()) : null;
        Extent extent = file.getExtent();
        if (cut == null
                || (cut.generation() == file.getGeneration()
                        && (extent.lastIndex() >= cut.snapshotIndex() || extent.endOffset() > cut.trimOffset()))) {
            files.add(file);
        } else {
            oldOffsets
                    .computeIfAbsent(ShardGeneration.of(file), unused -> new RangeSet())
                    .addRange(extent.firstOffset(), extent.endOffset());
            oldRecordBytes += file.fileBytes();
        }
    }

    public static BackupDirectory open(ObjectStore store) throws IOException {
        return openShard(store, null);
    }

    /** Lists only the files of {@code shard}, unless it is null. No other shard can then be read or checked. */
    public static BackupDirectory openShard(ObjectStore store, @Nullable Integer shard) throws IOException {
        return open(store, new Scope(true, true, null, shard));
    }

    /** Takes a time that does not depend on the archived records. The result serves to read manifests. */
    public static BackupDirectory openManifests(ObjectStore store) throws IOException {
        return open(store, Scope.LATEST);
    }

    /** Reads backup {@code number}, or else the latest, in a time that does not depend on the archived records before it. It can only be restored. */
    public static Backup readForRestore(ObjectStore store, @Nullable Long number) throws IOException {
        BackupDirectory directory = open(store, new Scope(true, false, number, null));
        return number == null ? directory.readLatestBackup() : directory.readBackup(number);
    }

    public static BackupDirectory open(Disk disk) throws IOException {
        return open(new DirectoryStore(disk));
    }

    static BackupDirectory open(ObjectStore store, Scope scope) throws IOException {
        BackupDirectory directory = new BackupDirectory(store, scope);
        // A prune has passed all listed manifests.
        boolean isOutdated = directory.pruningNumber > 0 && directory.latestNumber < directory.pruning.firstNumber();
        return isOutdated ? new BackupDirectory(store, scope) : directory;
    }

    static List<BackupFile> listFiles(ObjectStore store, Kind... kinds) throws IOException {
        return listByPrefix(store, Arrays.stream(kinds).map(Kind::getPrefix).toList());
    }

    private static List<BackupFile> listByPrefix(ObjectStore store, List<String> prefixes) throws IOException {
        return store.listNames(prefixes).stream()
                .flatMap(name -> BackupFile.parseName(name).stream())
                .toList();
    }

    /** Lists the store anew, and holds no name. */
    void visitFiles(List<String> prefixes, Consumer<BackupFile> visitor) throws IOException {
        store.visitNames(prefixes, name -> BackupFile.parseName(name).ifPresent(visitor));
    }

    /** As {@link #visitFiles}, for the merged files of this directory's shards. */
    void visitMergedFiles(Consumer<BackupFile> visitor) throws IOException {
        visitFiles(scope.getPrefixes(Kind.RECORDS), visitor);
    }

    /** Returns those of {@code shardCount} shards whose files were listed. */
    List<Integer> selectShards(int shardCount) {
        Integer shard = scope.shard();
        if (shard == null || shardCount == 0) {
            return IntStream.range(0, shardCount).boxed().toList();
        }
        Limits.checkRange("shard", shard, 0, shardCount - 1L);
        return List.of(shard);
    }

    static long findMaxNumber(List<BackupFile> files, Kind kind) {
        return files.stream()
                .filter(file -> file.kind() == kind)
                .mapToLong(BackupFile::getNumber)
                .max()
                .orElse(0);
    }

    /** Returns no cut if the manifest is missing or damaged, which {@link #readBackup} reports. */
    private List<BackupManifest.ShardCut> findCuts(long number) throws IOException {
        Optional<BackupFile> manifest = files.stream()
                .filter(file -> file.kind() == Kind.MANIFEST && file.getNumber() == number)
                .findFirst();
        try {
            return manifest.isEmpty()
                    ? List.of()
                    : readManifest(manifest.get()).getManifest().cuts();
        } catch (BackupException e) {
            return List.of();
        }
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
        return readManifest(file);
    }

    private Backup readManifest(BackupFile file) throws IOException {
        long number = file.getNumber();
        List<Backup> decoded = new ArrayList<>();
        openFile(file, reader -> {
            BackupManifest manifest = BackupManifest.decode(reader.readFrame());
            BackupLineage lineage = file.hasFixedName()
                    ? BackupLineage.decode(reader.readFrame(), number)
                    : new BackupLineage(number, 0);
            if (file.hasFixedName() && reader.hasFrame()) {
                manifest = manifest.decodeKeyChains(reader.readFrame());
            }
            if (reader.hasFrame()) {
                throw new DamagedFileException("it has a frame after the manifest");
            }
            decoded.add(new Backup(this, manifest, lineage, reader.getChecksum()));
        });
        return decoded.get(0);
    }

    /** Asks the store, so the result is later than {@link #pruning} if a prune has run since. */
    Pruning readLatestPruning() throws IOException {
        long number = findMaxNumber(listFiles(store, Kind.PRUNING), Kind.PRUNING);
        return number == 0 ? Pruning.NONE : readPruning(number);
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
        return oldRecordBytes + files.stream().mapToLong(BackupFile::fileBytes).sum();
    }

    /** Returns the part of {@link #getTotalBytes} in merged files that the first kept backup does not need, nor a later one of its generations. */
    public long getOldRecordBytes() {
        return oldRecordBytes;
    }

    /** Omits the merged files that {@link Scope} does not name. */
    List<BackupFile> getFiles() {
        return files;
    }

    ShardFiles getShardFiles(int shard, long generation) {
        return getShardFiles(new ShardGeneration(shard, generation));
    }

    synchronized ShardFiles getShardFiles(ShardGeneration key) {
        ShardFiles shardFiles = getListedFiles(key);
        if (listedKeys != null && !listedKeys.contains(key)) {
            try {
                listByPrefix(store, List.of(key.getRecordsPrefix())).forEach(shardFiles::addFile);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            listedKeys.add(key);
        }
        return shardFiles;
    }

    /** Like {@link #getShardFiles}, but it never lists the store. */
    ShardFiles getListedFiles(ShardGeneration key) {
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
        List<BackupFile> containers = new ArrayList<>();
        visitFiles(List.of(ShardGeneration.of(file).getRecordsPrefix()), candidate -> {
            if (candidate.contains(file)) {
                containers.add(candidate);
            }
        });
        BackupFile merged = containers.stream()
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
