package io.fencelog.backup;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.backup.BackupDirectory.Scope;
import io.fencelog.backup.BackupFile.Kind;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup directory to which this process adds backups, one at a time.
 *
 * <p>Invariant: a backup exists once its manifest is created under the next number, by a conditional write. So of two writers
 * that continue the same backup only one succeeds, and only that one moves the checkpoint.
 */
final class BackupTarget {
    private static final BackupFile CLAIM = BackupFile.withFixedName(Kind.CLAIM);
    private static final BackupFile FOLLOWED = BackupFile.withFixedName(Kind.FOLLOWED);

    final BackupDirectory directory;

    /** Whether a {@link BackupFollower} writes the backups. */
    final boolean isFollowing;

    /** Files that a later one has replaced, and that a follower has yet to delete. */
    final Queue<BackupFile> obsoleteFiles = new ConcurrentLinkedQueue<>();

    private final long writerId;
    private @Nullable BackupManifest previous;
    private @Nullable BackupFile lastCompletion;
    private long sameGenerationsSince;
    private long latestNumber;
    private long pruningNumber;

    private BackupTarget(BackupDirectory directory, boolean isFollowing, long writerId) throws IOException {
        this.writerId = writerId;
        this.directory = directory;
        this.isFollowing = isFollowing;
        latestNumber = directory.latestNumber;
        pruningNumber = directory.pruningNumber;
        List<Long> numbers = directory.getBackupNumbers();
        if (!numbers.isEmpty()) {
            Backup backup = directory.readBackup(numbers.get(numbers.size() - 1));
            previous = backup.getManifest();
            sameGenerationsSince = backup.lineage.sameGenerationsSince();
        }
        if (isFollowing) {
            BackupFileWriter.writeIfAbsent(directory.store, directory.getInstanceId(), FOLLOWED, List.of());
            adoptFiles();
        }
    }

    /** The caller holds the writer's lock of {@code store}. An empty one gets a random directory ID and {@code newOwner}. */
    static BackupTarget open(
            BackupSource source, ClusterMetadata metadata, ObjectStore store, String newOwner, boolean isFollowing)
            throws IOException {
        long instanceId = ClusterIdentity.of(metadata).instanceId();
        if (instanceId == 0) {
            throw new FencelogException(
                    ErrorCode.UNAVAILABLE,
                    "the cluster has no instanceId yet; a backup needs release 0.4.0 or later on every node");
        }
        long randomId = source.random().nextLong(Long.MAX_VALUE);
        return new BackupTarget(prepareDirectory(store, instanceId, randomId, newOwner), isFollowing, randomId);
    }

    static BackupDirectory prepareDirectory(ObjectStore store, long instanceId, long newDirectoryId, String newOwner)
            throws IOException {
        boolean isNew = BackupDirectory.listFiles(store, Kind.INSTANCE).isEmpty() && isEmpty(store);
        if (isNew) {
            store.prepareWrites(true);
            writeInstanceFile(store, instanceId, newDirectoryId, newOwner.getBytes(StandardCharsets.US_ASCII));
        }
        BackupDirectory directory = BackupDirectory.open(store, Scope.WRITER);
        directory.instance.checkCluster(store, instanceId);
        if (!isNew) {
            store.prepareWrites(false);
        }
        return directory;
    }

    private static boolean isEmpty(ObjectStore store) throws IOException {
        List<String> names = store.listNames(List.of(""));
        if (!names.isEmpty()
                && names.stream().allMatch(name -> BackupFile.parseName(name).isEmpty())) {
            throw new BackupException(
                    "backupDirectory=" + store + " holds other files and no backup; use an empty directory");
        }
        return names.stream().allMatch(CLAIM.toString()::equals);
    }

    private static void writeInstanceFile(ObjectStore store, long instanceId, long directoryId, byte[] owner)
            throws IOException {
        byte[] claim = new byte[Long.BYTES + owner.length];
        LittleEndian.wrap(claim).putLong(directoryId).put(owner);
        // Without a lock, writers that start together agree through the claim, and then write the same file.
        if (!store.hasLocks() && !BackupFileWriter.writeIfAbsent(store, instanceId, CLAIM, List.of(claim))) {
            claim = readClaim(store, instanceId);
        }
        BackupFileWriter writer = new BackupFileWriter(store, instanceId, Kind.INSTANCE);
        if (claim.length > Long.BYTES) {
            writer.appendFrame(Arrays.copyOfRange(claim, Long.BYTES, claim.length));
        }
        writer.finishFile(instanceId, LittleEndian.getLong(claim, 0));
    }

    private static byte[] readClaim(ObjectStore store, long instanceId) throws IOException {
        try {
            BackupFileReader reader = BackupFileReader.open(store, CLAIM, BackupFileReader.RANGE_BYTES);
            if (reader == null) {
                throw new DamagedFileException("it was deleted");
            }
            reader.checkHeader(instanceId);
            return reader.readFrame();
        } catch (DamagedFileException e) {
            throw new BackupException(
                    "backupDirectory=%s cannot be used: file=%s: %s".formatted(store, CLAIM, e.getMessage()), e);
        }
    }

    /** Continues from the snapshots of the previous backup, and finds the files that a killed follower did not delete. */
    private void adoptFiles() {
        List<BackupManifest.ShardCut> cuts = previous == null ? List.of() : previous.cuts();
        for (int shard = 0; shard < cuts.size(); shard++) {
            BackupManifest.ShardCut cut = cuts.get(shard);
            ShardFiles files = directory.getShardFiles(shard, cut.generation());
            if (files.findDefect(cut) == null) {
                files.offerBase(new ShardFiles.Base(cut.snapshotIndex(), cut.keyCount(), cut.keyChainId()));
            }
        }
        long completedNumber = BackupDirectory.findMaxNumber(directory.getFiles(), Kind.COMPLETION);
        for (BackupFile file : directory.getFiles()) {
            if (file.kind() == Kind.COMPLETION && file.getNumber() == completedNumber) {
                lastCompletion = file;
            } else if (file.kind() == Kind.COMPLETION || (file.kind() == Kind.TAIL && isMerged(file))) {
                obsoleteFiles.add(file);
            }
        }
    }

    private boolean isMerged(BackupFile tail) {
        BackupFile container =
                directory.getListedFiles(ShardGeneration.of(tail)).findContainer(tail);
        return container != null && container.kind() == Kind.RECORDS;
    }

    @Nullable
    BackupManifest getPrevious() {
        return previous;
    }

    long getNextNumber() {
        return latestNumber + 1;
    }

    boolean hasAddedBackup() {
        return latestNumber > directory.latestNumber;
    }

    /** Asks the store whether a follower has ever started on this directory. */
    boolean isFollowed() {
        try {
            return directory.hasFile(FOLLOWED);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@link BackupConflictException} if another process has added a backup since this one read the directory. */
    void writeManifest(BackupManifest manifest) {
        long number = manifest.number();
        boolean continuesGenerations =
                previous != null && previous.number() == number - 1 && previous.hasSameGenerations(manifest);
        BackupLineage lineage = new BackupLineage(continuesGenerations ? sameGenerationsSince : number, writerId);
        if (!BackupFileWriter.writeIfAbsent(
                        directory.store,
                        directory.getInstanceId(),
                        BackupFile.withFixedName(Kind.MANIFEST, number),
                        Stream.concat(
                                        Stream.of(manifest.encode(), lineage.encode()),
                                        manifest.encodeKeyChains().stream())
                                .toList())
                || isPruned(number)) {
            throw new BackupConflictException(directory.formatFinding(
                    "got backup=%d from another process, which may still be running; this backup was not added"
                            .formatted(number)));
        }
        previous = manifest;
        latestNumber = number;
        sameGenerationsSince = lineage.sameGenerationsSince();
        BackupFile completion = directory.startFile(Kind.COMPLETION).finishFile(number);
        if (lastCompletion != null) {
            obsoleteFiles.add(lastCompletion);
        }
        lastCompletion = completion;
    }

    /** The conditional write also succeeds for the number of another writer's backup that has been pruned since. */
    private boolean isPruned(long number) {
        try {
            while (directory.hasFile(BackupFile.withFixedName(Kind.PRUNING, pruningNumber + 1))) {
                if (directory.readPruning(pruningNumber + 1).firstNumber() > number) {
                    return true;
                }
                pruningNumber++;
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
