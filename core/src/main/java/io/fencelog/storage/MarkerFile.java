package io.fencelog.storage;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.disk.InodeStatus;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * An empty file that tells the original directory from a copy. The WAL records its inode and its name, and it is renamed
 * at each boot and within {@link #INTERVAL_MILLIS} of each write. So a restored WAL names a marker that no longer existed:
 * the restore has created it with another inode, or has left the newer one. Event loop only, after start-up.
 *
 * <p>Invariant: the file has the name in the last durable record, or the next name, so a crash is no evidence.
 */
final class MarkerFile {
    private static final int INTERVAL_MILLIS = 1000;

    /** The file is also renamed at both ends of a pause of the writes, so that a light load leaves no write uncovered. */
    private static final int PAUSE_MILLIS = 20;

    /** The most renames beyond one per interval. Each takes an fsync of the directory. */
    private static final int MAX_BURST_RENAMES = 128;

    private static final FileName FIRST_NAME = getNextName(0, 1);

    private final StorageContext context;
    private final WriteAheadLog wal;
    private final int generation;
    private final Set<Integer> storedShards;

    private long inodeId;

    /** The other markers of a restored directory. They are evidence until the lowered trust is durable. */
    private final List<FileName> surplusNames;

    private FileName name;
    private long recordWriteId;

    /** The writes through this ID were durable before the latest rename. */
    private long coveredWriteId;

    private long nextRenameMillis;

    /** Each rename adds an interval, and an early one requires that this time has passed. */
    private long budgetMillis = Long.MIN_VALUE;

    private long observedWriteId;
    private long observedWriteMillis;

    /** Adopts the newest of the {@code stored} markers. {@code storedShards} is a live view, which each record lists. */
    MarkerFile(
            StorageContext context,
            WriteAheadLog wal,
            int generation,
            List<FileName> stored,
            Set<Integer> storedShards) {
        this.storedShards = storedShards;
        this.context = context;
        this.wal = wal;
        this.generation = generation;
        name = stored.stream()
                .max(Comparator.comparingLong(FileName::getFileId))
                .orElse(FIRST_NAME);
        surplusNames = new ArrayList<>(stored);
        surplusNames.remove(name);
    }

    /** Creates the marker if none is stored, and reads its inode. Blocks; the caller syncs the directory. */
    void openFile() throws IOException {
        // On an overlay, this gives a stored marker the inode that its first rename would.
        createFile(context.disk, name);
        InodeStatus inode = context.disk.readInodeStatus(name.toString());
        inode.checkBirthTime(context.disk.toString());
        inodeId = computeInodeId(inode, inode.birthNanos());
    }

    /** Adds a newer marker to a locked directory, as a restore over it would leave one. */
    static void markAsCopied(Disk disk) throws IOException {
        long lastFileId = FileName.listFiles(disk).stream()
                .filter(file -> file.kind() == FileName.Kind.MARKER)
                .mapToLong(FileName::getFileId)
                .reduce(FIRST_NAME.getFileId(), Math::max);
        createFile(disk, getNextName(lastFileId, 1));
        disk.syncDirectory();
    }

    /** Returns whether a directory with {@code markers} is the one whose WAL ends with {@code record}, and no copy. */
    static boolean isOriginal(Disk disk, List<FileName> markers, WalRecord record) throws IOException {
        try {
            if (record.type() == WalRecord.Type.BOOT) {
                InodeStatus identity = disk.readInodeStatus(Identity.getFileName(record.key()));
                // An upgrade that crashed may have created the marker, but has not renamed it.
                return markers.stream().allMatch(FIRST_NAME::equals)
                        && computeInodeId(identity, identity.changedNanos()) == record.index();
            }
            return markers.size() == 1
                    && (markers.get(0).getFileId() == record.index()
                            || markers.get(0).equals(getNextName(record.index(), record.key())))
                    && hasInodeId(disk, disk.readInodeStatus(markers.get(0).toString()), record.term());
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /**
     * Directory format 3 stored microseconds: the birth time, or before JDK 17.0.11 the modification time. A copy can keep
     * the latter, but then it also keeps that of the identity file, which each boot writes after it has created its marker.
     */
    private static boolean hasInodeId(Disk disk, InodeStatus marker, long storedId) throws IOException {
        return storedId == computeInodeId(marker, marker.birthNanos())
                || storedId == computeInodeId(marker, TimeUnit.NANOSECONDS.toMicros(marker.birthNanos()))
                || (storedId == computeInodeId(marker, TimeUnit.NANOSECONDS.toMicros(marker.modifiedNanos()))
                        && marker.birthNanos()
                                <= disk.readInodeStatus(Identity.getFileName(0)).modifiedNanos());
    }

    static long computeInodeId(InodeStatus inode, long timestamp) {
        return inode.number() * 0x9E3779B97F4A7C15L + timestamp;
    }

    private static void createFile(Disk disk, FileName name) throws IOException {
        try (DiskFile file = disk.open(name.toString(), Disk.Mode.WRITE)) {
            file.syncMetadata();
        }
    }

    void appendRecord() {
        recordWriteId = wal.append(WalRecord.ofMarkerFile(generation, name.getFileId(), inodeId, storedShards));
    }

    /** Makes every earlier copy recognizable before this boot acknowledges a write. The record must be durable. */
    void renameAtStartup() throws IOException {
        finishRename(renameFile(name), wal.getProgress().durableWriteId());
    }

    void tick(long nowMillis) {
        long durableWriteId = wal.getProgress().durableWriteId();
        boolean isEarlyRenameDue = nowMillis - observedWriteMillis >= PAUSE_MILLIS
                && nowMillis >= budgetMillis
                && nextRenameMillis != Long.MAX_VALUE;
        if (wal.getLastReplicaWriteId() > observedWriteId) {
            observedWriteId = wal.getLastReplicaWriteId();
            observedWriteMillis = nowMillis;
        }
        if ((isEarlyRenameDue || nowMillis >= nextRenameMillis)
                && wal.getLastReplicaWriteId() > coveredWriteId
                && durableWriteId >= recordWriteId) {
            nextRenameMillis = Long.MAX_VALUE;
            budgetMillis =
                    Math.max(budgetMillis, nowMillis - (long) MAX_BURST_RENAMES * INTERVAL_MILLIS) + INTERVAL_MILLIS;
            FileName source = name;
            context.reader.submit(() -> renameFile(source), target -> finishRename(target, durableWriteId));
        }
    }

    /** Returns the new name, or {@code source} if the directory has no space for it. */
    private FileName renameFile(FileName source) throws IOException {
        FileName target = getNextName(source.getFileId(), generation);
        while (!surplusNames.isEmpty()) {
            context.disk.delete(surplusNames.remove(0).toString());
        }
        try {
            context.disk.rename(source.toString(), target.toString());
        } catch (DiskFullException e) {
            target = source;
        } catch (NoSuchFileException e) {
            throw new UncheckedIOException(
                    "markerFile=%s of dataDirectory=%s was deleted or renamed while the node ran, so other files may have been replaced too; start the node again: it counts as a copy, and catches up from its peers or after `fencelog confirm-copy`"
                            .formatted(source, context.disk),
                    e);
        }
        context.disk.syncDirectory();
        return target;
    }

    private void finishRename(FileName target, long durableWriteId) {
        nextRenameMillis = context.time.getMonotonicMillis() + INTERVAL_MILLIS;
        if (!target.equals(name)) {
            name = target;
            coveredWriteId = durableWriteId;
            appendRecord();
        }
    }

    private static FileName getNextName(long fileId, int generation) {
        return FileName.of(FileName.Kind.MARKER, Math.max(fileId + 1, FileName.getFirstFileId(generation)));
    }
}
