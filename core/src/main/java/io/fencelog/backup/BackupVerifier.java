package io.fencelog.backup;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.snapshot.SnapshotLoader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Checks every byte of a backup directory, and replays each of its backups in memory, one shard at a time. */
public final class BackupVerifier {
    private final Supplier<StateMachine> machines;
    private final LongConsumer progress;
    private final Set<BackupFile> checkedFiles = new HashSet<>();
    private final Map<String, SortedSet<Long>> failedBackupsByCause = new LinkedHashMap<>();

    private BackupVerifier(Supplier<StateMachine> machines, LongConsumer progress) {
        this.machines = machines;
        this.progress = progress;
    }

    /** Returns the problems of {@code inventory}, and each damaged file and cause of a failed restore. {@code progress} receives the bytes read. */
    public static List<String> findProblems(
            BackupInventory inventory, Supplier<StateMachine> machines, LongConsumer progress) throws IOException {
        BackupVerifier verifier = new BackupVerifier(machines, progress);
        List<Backup> backups = inventory.getBackups();
        for (int shard = 0; shard < inventory.getShardCount(); shard++) {
            verifier.replayShard(backups, shard);
        }
        verifier.checkRemainingFiles(inventory.directory);
        List<String> problems = new ArrayList<>(inventory.getProblems());
        problems.removeAll(verifier.failedBackupsByCause.keySet());
        verifier.failedBackupsByCause.forEach((cause, numbers) ->
                problems.add(numbers.isEmpty() ? cause : "backups %s do not restore: %s".formatted(numbers, cause)));
        return problems;
    }

    /** Consecutive backups with the same snapshot share one replay. */
    private void replayShard(List<Backup> backups, int shard) {
        ShardReplay replay = null;
        BackupFile loadedSnapshot = null;
        for (Backup backup : backups) {
            try {
                backup.checkComplete(shard);
                ClusterMetadata metadata = backup.getManifest().metadata();
                BackupFile snapshot = backup.getShardFiles(shard)
                        .getSnapshot(backup.getCut(shard).snapshotIndex());
                if (replay == null || !snapshot.equals(loadedSnapshot)) {
                    replay =
                            new ShardReplay(backup, shard, metadata, machines.get(), new MemoryTarget(metadata, shard));
                    loadedSnapshot = snapshot;
                }
                // A restore ends with a snapshot too, and a state may refuse to write one.
                replay.replayThrough(backup.getCut(shard)).snapshot().writeTo(OutputStream.nullOutputStream());
            } catch (IOException | RuntimeException e) {
                replay = null;
                addCause(
                                e instanceof BackupException
                                        ? String.valueOf(e.getMessage())
                                        : "the replay of shard=%d with stateMachine=%s failed: %s"
                                                .formatted(
                                                        shard,
                                                        backup.getManifest()
                                                                .metadata()
                                                                .stateMachine(),
                                                        e))
                        .add(backup.getManifest().number());
            }
        }
    }

    private void checkRemainingFiles(BackupDirectory directory) throws IOException {
        for (BackupFile file : directory.getFiles()) {
            try {
                if (!checkedFiles.contains(file)) {
                    directory.readFrames(file, frame -> progress.accept(frame.length));
                }
            } catch (BackupException e) {
                addCause(String.valueOf(e.getMessage()));
            }
        }
    }

    private SortedSet<Long> addCause(String cause) {
        return failedBackupsByCause.computeIfAbsent(cause, unused -> new TreeSet<>());
    }

    /** Holds the snapshot until it is loaded, and discards records and keys. */
    private final class MemoryTarget implements ReplayTarget {
        private final FileHeader header;
        private final int shard;
        private final HeapFile snapshot = new HeapFile();

        MemoryTarget(ClusterMetadata metadata, int shard) {
            header = FileHeader.of(metadata.clusterId());
            this.shard = shard;
        }

        @Override
        public boolean needsFile(BackupFile file) {
            return !checkedFiles.contains(file);
        }

        @Override
        public void onFileRead(BackupFile file) {
            if (checkedFiles.add(file)) {
                progress.accept(file.fileBytes());
            }
        }

        @Override
        public void receiveSnapshot(long position, byte[] pages) {
            snapshot.write(ByteBuffer.wrap(pages), position);
        }

        @Override
        public boolean loadSnapshot(SnapshotLoader loader) throws IOException {
            SnapshotFile.load(name -> snapshot, header, FileName.of(FileName.Kind.SNAPSHOT, shard, 0, 0), loader);
            return true;
        }
    }
}
