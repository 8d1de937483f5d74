package io.fencelog.backup;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.snapshot.SnapshotFile;
import io.fencelog.storage.snapshot.SnapshotLoader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks every byte of a backup directory, and replays each of its backups in memory, one shard at a time. A prune may run beside it. */
public final class BackupVerifier {
    private final BackupDirectory directory;
    private final Supplier<StateMachine> machines;
    private final LongConsumer progress;
    private final Set<BackupFile> checkedFiles = new HashSet<>();
    private final Map<String, SortedSet<Long>> failedBackupsByCause = new LinkedHashMap<>();
    private Pruning pruning;

    private BackupVerifier(BackupDirectory directory, Supplier<StateMachine> machines, LongConsumer progress) {
        this.directory = directory;
        this.machines = machines;
        this.progress = progress;
        pruning = directory.pruning;
    }

    /** Returns the problems of {@code inventory}, and each damaged file and cause of a failed restore. {@code progress} receives the bytes read. */
    public static List<String> findProblems(
            BackupInventory inventory, Supplier<StateMachine> machines, LongConsumer progress) throws IOException {
        return findProblems(inventory, machines, progress, true);
    }

    /** Without {@code readsOldRecords}, the merged files that no kept backup restores are checked only by their names. */
    public static List<String> findProblems(
            BackupInventory inventory, Supplier<StateMachine> machines, LongConsumer progress, boolean readsOldRecords)
            throws IOException {
        BackupVerifier verifier = new BackupVerifier(inventory.directory, machines, progress);
        for (int shard : inventory.getShards()) {
            verifier.replayShard(inventory.getBackups(), shard);
        }
        verifier.checkRemainingFiles(readsOldRecords);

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
    private void replayShard(List<Backup> backups, int shard) throws IOException {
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
            @Nullable ShardReplay previous, Backup backup, int shard, List<Backup> passedBackups) throws IOException {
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
            long number = backup.getManifest().number();
            // A success needs the replay of at least the latest backup.
            if (number < directory.latestNumber && isPruned(latest -> number < latest.firstNumber())) {
                return null;
            }
            SortedSet<Long> numbers = addCause(
                    e instanceof BackupException
                            ? String.valueOf(e.getMessage())
                            : "the replay of shard=%d with stateMachine=%s failed: %s"
                                    .formatted(shard, metadata.stateMachine(), e));
            numbers.add(number);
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

    /** The old files are read as they are listed, because their names alone could fill the heap. */
    private void checkRemainingFiles(boolean readsOldRecords) throws IOException {
        for (BackupFile file : directory.getFiles()) {
            checkFile(file);
            checkedFiles.add(file);
        }
        if (readsOldRecords) {
            try {
                directory.visitMergedFiles(file -> {
                    try {
                        checkFile(file);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }
    }

    private void checkFile(BackupFile file) throws IOException {
        if (checkedFiles.contains(file)) {
            return;
        }
        BackupDirectory.Visitor<BackupFileReader> visitor = reader -> {
            // A merged file may stand for many tail files.
            if (reader.getFile().equals(file) || checkedFiles.add(reader.getFile())) {
                BackupDirectory.visitFrames(reader, frame -> progress.accept(frame.length));
            }
        };
        try {
            if (file.kind() == BackupFile.Kind.TAIL) {
                directory.openRecordFile(file, visitor);
            } else {
                directory.openFile(file, visitor);
            }
        } catch (BackupException e) {
            if (!isDeletedOnPurpose(file)) {
                addCause(String.valueOf(e.getMessage()));
            }
        }
    }

    /** A follower deletes completions, and a prune the other files. The replays have failed if a kept backup needs one without records. */
    private boolean isDeletedOnPurpose(BackupFile file) throws IOException {
        return switch (file.kind()) {
            case RECORDS, TAIL ->
                isPruned(latest -> file.getExtent().lastIndex()
                        <= latest.getFloor(ShardGeneration.of(file)).lastIndex());
            case MANIFEST -> isPruned(latest -> !latest.keepsManifest(file.getNumber()));
            case STATE, KEYS, KEYSET, COMPLETION -> !directory.hasFile(file);
            case INSTANCE, CLAIM, FOLLOWED, PRUNING -> false;
        };
    }

    private boolean isPruned(Predicate<Pruning> condition) throws IOException {
        if (!condition.test(pruning)) {
            pruning = directory.readLatestPruning();
        }
        return condition.test(pruning);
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
