package io.fencelog.backup;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The backups of one cluster instance, as they were when the directory was opened. Reading needs no lock, because complete files never change. */
public final class BackupDirectory {
    private final Disk disk;
    private final BackupFile instanceFile;
    private final List<BackupFile> files;
    private final NavigableMap<Long, BackupFile> manifests = new TreeMap<>();
    private final Map<List<Long>, ShardFiles> filesByShardAndGeneration = new ConcurrentHashMap<>();
    private final Map<String, BackupFileWriter> writersByKindAndShard = new ConcurrentHashMap<>();

    private String owner = BackupCheckpoints.NO_OWNER;

    /** The highest number of a backup that was completed, whether or not its manifest is present; 0 if none. */
    private long latestNumber;

    /** Receives the parts of a file in order. A {@link DamagedFileException} is reported as damage to that file. */
    @FunctionalInterface
    interface Visitor<T> {
        void visit(T part) throws IOException;
    }

    private BackupDirectory(Disk disk, List<BackupFile> files) {
        this.disk = disk;
        this.files = files;
        List<BackupFile> instanceFiles = new ArrayList<>();
        for (BackupFile file : files) {
            if (file.kind() == BackupFile.Kind.INSTANCE) {
                instanceFiles.add(file);
            } else if (file.kind() == BackupFile.Kind.MANIFEST) {
                manifests.put(file.fields().get(0), file);
                latestNumber = Math.max(latestNumber, file.fields().get(0));
            } else if (file.kind() == BackupFile.Kind.COMPLETION) {
                latestNumber = Math.max(latestNumber, file.fields().get(0));
            } else {
                getShardFiles((int) file.getShard(), file.getGeneration()).addFile(file);
            }
        }
        if (instanceFiles.size() != 1) {
            throw createFailure(
                    instanceFiles.isEmpty()
                            ? "holds no backup: it has no file named instance_*"
                            : "mixes the files of several backup directories: " + instanceFiles);
        }
        instanceFile = instanceFiles.get(0);
    }

    public static BackupDirectory open(Disk disk) throws IOException {
        BackupDirectory directory = new BackupDirectory(
                disk,
                disk.listFiles().stream()
                        .flatMap(name -> BackupFile.parseName(name).stream())
                        .toList());
        directory.readFrames(
                directory.instanceFile, frame -> directory.owner = new String(frame, StandardCharsets.US_ASCII));
        return directory;
    }

    /** Opens a locked directory for a backup of {@code instanceId}. An empty one gets {@code newDirectoryId} and {@code newOwner}. */
    static BackupDirectory prepare(Disk disk, long instanceId, long newDirectoryId, String newOwner)
            throws IOException {
        Map<Boolean, List<String>> namesByPartial = disk.listFiles().stream()
                .collect(Collectors.partitioningBy(
                        name -> name.matches(BackupFileWriter.PARTIAL_PREFIX + "[a-z]+_\\d+")));
        List<String> names = namesByPartial.getOrDefault(false, List.of());
        if (names.isEmpty()) {
            disk.restrictAccess(List.of());
            BackupFileWriter writer = new BackupFileWriter(disk, instanceId, BackupFile.Kind.INSTANCE, 0);
            if (!newOwner.equals(BackupCheckpoints.NO_OWNER)) {
                writer.appendFrame(newOwner.getBytes(StandardCharsets.US_ASCII));
            }
            writer.finishFile(instanceId, newDirectoryId);
        } else if (names.stream().allMatch(name -> BackupFile.parseName(name).isEmpty())) {
            throw new BackupException(
                    "backupDirectory=" + disk + " holds other files and no backup; use an empty directory");
        }
        BackupDirectory directory = open(disk);
        if (directory.getInstanceId() != instanceId) {
            throw directory.createFailure(
                    "belongs to another cluster: it has instanceId=%016x, and the cluster has %016x; use another directory"
                            .formatted(directory.getInstanceId(), instanceId));
        }
        for (String name : namesByPartial.getOrDefault(true, List.of())) {
            disk.delete(name);
        }
        return directory;
    }

    /** Returns the numbers of the complete backups in ascending order. */
    public List<Long> getBackupNumbers() {
        return List.copyOf(manifests.keySet());
    }

    boolean hasManifest(long number) {
        return manifests.containsKey(number);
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
            throw createFailure("has no manifest of backup=" + number);
        }
        List<BackupManifest> decoded = new ArrayList<>();
        readFrames(file, frame -> decoded.add(BackupManifest.decode(frame)));
        if (decoded.size() != 1) {
            throw createFailure("is damaged: file=%s holds %d manifests".formatted(file, decoded.size()));
        }
        return new Backup(this, decoded.get(0), file.checksum());
    }

    /** Returns the name of the checkpoint that keeps the records which this directory lacks. */
    public String getConsumerName() {
        return BackupCheckpoints.formatName(owner, instanceFile.fields().get(1));
    }

    public long getTotalBytes() {
        return files.stream().mapToLong(BackupFile::fileBytes).sum();
    }

    List<BackupFile> getFiles() {
        return files;
    }

    /** Each result may be used by another thread. */
    ShardFiles getShardFiles(int shard, long generation) {
        return filesByShardAndGeneration.computeIfAbsent(
                List.of((long) shard, generation), unused -> new ShardFiles(shard, generation));
    }

    /** Discards the shard's previous file of this {@code kind} if that is unfinished. */
    BackupFileWriter startFile(BackupFile.Kind kind, int shard) {
        String key = kind.getPrefix() + shard;
        BackupFileWriter previous = writersByKindAndShard.remove(key);
        if (previous != null) {
            previous.discardPartialFile();
        }
        BackupFileWriter writer = new BackupFileWriter(disk, getInstanceId(), kind, shard);
        writersByKindAndShard.put(key, writer);
        return writer;
    }

    /** Requires that nothing writes any more. */
    void discardPartialFiles() {
        writersByKindAndShard.values().forEach(BackupFileWriter::discardPartialFile);
    }

    BackupManifest writeManifest(
            long timeMillis,
            ClusterMetadata metadata,
            List<BackupManifest.ShardCut> cuts,
            boolean keepsCheckpoint,
            List<Long> survivingOffsets,
            List<BackupManifest.RegainedRecords> regainedRecords) {
        BackupManifest manifest = new BackupManifest(
                latestNumber + 1, timeMillis, metadata, cuts, keepsCheckpoint, survivingOffsets, regainedRecords);
        BackupFileWriter writer = startFile(BackupFile.Kind.MANIFEST, 0);
        writer.appendFrame(manifest.encode());
        manifests.put(manifest.number(), writer.finishFile(manifest.number()));
        latestNumber = manifest.number();
        startFile(BackupFile.Kind.COMPLETION, 0).finishFile(latestNumber);
        return manifest;
    }

    void readFrames(BackupFile file, Visitor<byte[]> visitor) throws IOException {
        openFile(file, reader -> {
            while (reader.hasFrame()) {
                visitor.visit(reader.readFrame());
            }
        });
    }

    /** Checks the size and the header of {@code file}, and passes its reader to {@code visitor}. */
    void openFile(BackupFile file, Visitor<BackupFileReader> visitor) throws IOException {
        try (BackupFileReader reader = new BackupFileReader(disk, file)) {
            reader.checkHeader(getInstanceId());
            visitor.visit(reader);
        } catch (DamagedFileException e) {
            throw new BackupException(
                    "backupDirectory=%s is damaged: file=%s: %s".formatted(disk, file, e.getMessage()), e);
        }
    }

    BackupException createFailure(String predicate) {
        return new BackupException(formatFinding(predicate));
    }

    String formatFinding(String predicate) {
        return "backupDirectory=" + disk + " " + predicate;
    }

    private long getInstanceId() {
        return instanceFile.fields().get(0);
    }
}
