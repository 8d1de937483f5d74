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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
        verifier.failedBackupsByCause.forEach((cause, numbers) -> problems.add(
                numbers.isEmpty() ? cause : "backups %s do not restore: %s".formatted(formatNumbers(numbers), cause)));
        return problems;
    }

    /**
     * Consecutive backups with the same snapshot share one replay. It only passes the cut of a backup that lies between two
     * others of that replay and has no fixed files, because a follower adds thousands of those to one snapshot.
     */
    private void replayShard(List<Backup> backups, int shard) {
        ShardReplay replay = null;
        List<Backup> passedBackups = new ArrayList<>();
        for (int index = 0; index < backups.size(); index++) {
            Backup backup = backups.get(index);
            if (index > 0 && !hasSameBase(backups.get(index - 1), backup, shard)) {
                replay = null;
            } else if (index > 0
                    && index + 1 < backups.size()
                    && !backup.getCut(shard).hasFixedFiles()
                    && hasSameBase(backup, backups.get(index + 1), shard)) {
                passedBackups.add(backup);
                continue;
            }
            replay = replayBackup(replay, backup, shard, passedBackups);
            passedBackups.clear();
        }
    }

    private static boolean hasSameBase(Backup earlier, Backup later, int shard) {
        return earlier.getCut(shard).generation() == later.getCut(shard).generation()
                && earlier.getCut(shard).snapshotIndex() == later.getCut(shard).snapshotIndex()
                && earlier.getCut(shard).keyChainId() == later.getCut(shard).keyChainId();
    }

    /** Continues {@code previous}, if there is one, and returns null after a failure. That counts for {@code passedBackups} too. */
    private @Nullable ShardReplay replayBackup(
            @Nullable ShardReplay previous, Backup backup, int shard, List<Backup> passedBackups) {
        ClusterMetadata metadata = backup.getManifest().metadata();
        Map<Long, Long> endOffsetsByIndex = new HashMap<>();
        passedBackups.forEach(passed -> endOffsetsByIndex.put(
                passed.getCut(shard).index(), passed.getCut(shard).endOffset()));
        try {
            backup.checkComplete(shard);
            ShardReplay replay = previous != null
                    ? previous
                    : new ShardReplay(backup, shard, metadata, machines.get(), new MemoryTarget(metadata, shard));
            // A restore ends with a snapshot too, and a state may refuse to write one.
            replay.replayThrough(backup.getCut(shard), endOffsetsByIndex)
                    .snapshot()
                    .writeTo(OutputStream.nullOutputStream());
            return replay;
        } catch (IOException | RuntimeException e) {
            SortedSet<Long> numbers = addCause(
                    e instanceof BackupException
                            ? String.valueOf(e.getMessage())
                            : "the replay of shard=%d with stateMachine=%s failed: %s"
                                    .formatted(shard, metadata.stateMachine(), e));
            numbers.add(backup.getManifest().number());
            passedBackups.forEach(passed -> numbers.add(passed.getManifest().number()));
            return null;
        }
    }

    /** Lists consecutive numbers as a range, if there are more than two. */
    private static List<String> formatNumbers(SortedSet<Long> numbers) {
        RangeSet ranges = new RangeSet();
        numbers.forEach(number -> ranges.addRange(number, number + 1));
        return ranges.getRanges().stream()
                .map(range -> range.getLength() == 1
                        ? String.valueOf(range.start())
                        : range.start() + (range.getLength() == 2 ? ", " : " through ") + (range.end() - 1))
                .toList();
    }

    private void checkRemainingFiles(BackupDirectory directory) throws IOException {
        for (BackupFile file : directory.getFiles()) {
            try {
                if (!checkedFiles.contains(file)) {
                    checkFile(directory, file);
                }
            } catch (BackupException e) {
                addCause(String.valueOf(e.getMessage()));
            }
        }
    }

    private void checkFile(BackupDirectory directory, BackupFile file) throws IOException {
        BackupDirectory.Visitor<BackupFileReader> visitor = reader -> {
            if (checkedFiles.add(reader.getFile())) {
                BackupDirectory.visitFrames(reader, frame -> progress.accept(frame.length));
            }
        };
        if (file.kind() == BackupFile.Kind.TAIL) {
            directory.openRecordFile(file, visitor);
        } else if (file.kind() == BackupFile.Kind.COMPLETION) {
            // A follower deletes all but the latest.
            directory.tryOpenFile(file, BackupFile.HEADER_BYTES, visitor);
        } else {
            directory.openFile(file, visitor);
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
