package io.fencelog.storage;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.segment.ChunkEncoder;
import io.fencelog.storage.segment.HistoryChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the {@link LostHistoryFile}s of a data directory, and tracks which of them are still there. Event loop only. */
public final class LostHistory {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostHistory.class);
    private static final int LIST_INTERVAL_MILLIS = 1000;
    private static final String TEMPORARY_PREFIX = "lost-history-incomplete_";

    private final StorageContext context;
    private List<LostHistoryFile> files;
    private long nextListMillis;

    /** Those whose read error was logged. Reader only. */
    private final Set<LostHistoryFile> unreadableFiles = new HashSet<>();

    LostHistory(StorageContext context) throws IOException {
        this.context = context;
        files = LostHistoryFile.listFiles(context.disk);
    }

    /** Returns the files that no operator has moved out of the directory yet. */
    public List<LostHistoryFile> getFiles() {
        return files;
    }

    /**
     * Copies applied entries to a new file, unless leaders wrote all of them on their own account. {@code callback}
     * receives true once that is durable, or false if space ran out.
     */
    public void saveEntries(int shard, ShardStore store, long fromIndex, long toIndex, Consumer<Boolean> callback) {
        copyFrom(
                new LostHistoryFile(shard, fromIndex, toIndex, context.time.getWallMillis()),
                store,
                fromIndex,
                0,
                callback);
    }

    /** Like {@link #saveEntries}, for consecutive entries that were never applied. Their records count as skipped. */
    public void saveUnappliedEntries(int shard, List<LogEntry> entries, Consumer<Boolean> callback) {
        long savedMillis = context.time.getWallMillis();
        context.snapshotWriter.execute(() -> {
            List<AppliedEntry> skipped =
                    entries.stream().map(LostHistory::skipRecords).toList();
            boolean isSaved =
                    skipped.stream().allMatch(LostHistory::isInternal) || writeFile(shard, skipped, savedMillis);
            refreshFiles(() -> callback.accept(isSaved));
        });
    }

    /**
     * Sets consecutive {@code entries} aside as a file that {@link LeftoverFiles} deletes or makes a {@link LostHistoryFile}.
     * Blocks, and may use the whole disk reserve.
     */
    void setAsideEntries(int shard, List<LogEntry> entries) throws IOException {
        List<AppliedEntry> skipped =
                entries.stream().map(LostHistory::skipRecords).toList();
        if (skipped.stream().allMatch(LostHistory::isInternal)) {
            return;
        }
        LogEntry last = entries.get(entries.size() - 1);
        String name = new LostHistoryFile(shard, entries.get(0).index(), last.index(), context.time.getWallMillis())
                .getName();
        if (!writeFile(
                shard,
                skipped,
                context.preservedFiles.createLeftoverName(name, Generation.of(last.term())),
                ReserveLevel.ALWAYS)) {
            throw new DiskFullException(name, null);
        }
        context.preservedFiles.syncChanges();
    }

    /** Reads the chunk of {@code file} at {@code position}. {@code callback} receives nothing if the file is unreadable or gone. */
    public void readChunk(LostHistoryFile file, long position, Consumer<Optional<LostHistoryFile.Entries>> callback) {
        context.reader.submit(
                () -> {
                    try {
                        return Optional.of(file.readChunk(context.disk, position));
                    } catch (IOException e) {
                        if (unreadableFiles.add(file)) {
                            LOGGER.error(
                                    "cannot read the idempotency keys in {}, which keeps a closed shard closed; replay its requests, and move it out of the data directory: {}",
                                    file.getName(),
                                    e.getMessage());
                        }
                        return Optional.<LostHistoryFile.Entries>empty();
                    }
                },
                callback);
    }

    void tick(long nowMillis) {
        if (!files.isEmpty() && nowMillis >= nextListMillis) {
            nextListMillis = Long.MAX_VALUE;
            refreshFiles(() -> nextListMillis = nowMillis + LIST_INTERVAL_MILLIS);
        }
    }

    /** {@code internalCount} is the number of entries before {@code index} that no caller requested. */
    private void copyFrom(
            LostHistoryFile target, ShardStore store, long index, long internalCount, Consumer<Boolean> callback) {
        store.exportHistory(index, target.toIndex(), 0, context.options.ioBytes(), exported -> {
            byte[] chunk = exported.chunk();
            context.snapshotWriter.execute(() -> {
                String temporaryName = TEMPORARY_PREFIX + target.shard();
                long count = internalCount + countInternalEntries(target, chunk);
                boolean isNeeded = count <= target.toIndex() - target.fromIndex();
                boolean isWritten = isNeeded
                        && writeChunk(
                                temporaryName,
                                target.getName(),
                                chunk,
                                index == target.fromIndex(),
                                ReserveLevel.APPENDS);
                if (isWritten && chunk.length > 0) {
                    context.snapshotWriter.postCompletion(
                            () -> copyFrom(target, store, exported.nextIndex(), count, callback));
                } else {
                    context.disk.delete(temporaryName);
                    refreshFiles(() -> callback.accept(isWritten || !isNeeded));
                }
            });
        });
    }

    private static AppliedEntry skipRecords(LogEntry entry) {
        byte[] results = new byte[Short.BYTES * EntryCompression.countRecords(entry)];
        for (ByteBuffer output = LittleEndian.wrap(results); output.hasRemaining(); ) {
            output.putShort(AppliedEntry.SKIPPED);
        }
        return new AppliedEntry(entry, 0, 0, results);
    }

    private boolean writeFile(int shard, List<AppliedEntry> entries, long savedMillis) throws IOException {
        long fromIndex = entries.get(0).entry().index();
        LostHistoryFile target = new LostHistoryFile(shard, fromIndex, fromIndex + entries.size() - 1, savedMillis);
        return writeFile(shard, entries, target.getName(), ReserveLevel.APPENDS);
    }

    private boolean writeFile(int shard, List<AppliedEntry> entries, String targetName, ReserveLevel level)
            throws IOException {
        // A save of applied entries may be between two of its chunks.
        String temporaryName = TEMPORARY_PREFIX + shard + "_unapplied";
        for (AppliedEntry applied : entries) {
            byte[] chunk = ChunkEncoder.encodeChunk(context.header, shard, List.of(applied));
            if (!writeChunk(
                    temporaryName,
                    targetName,
                    chunk,
                    applied.entry().index() == entries.get(0).entry().index(),
                    level)) {
                return false;
            }
        }
        return writeChunk(temporaryName, targetName, new byte[0], false, level);
    }

    private long countInternalEntries(LostHistoryFile target, byte[] chunk) throws IOException {
        if (chunk.length == 0) {
            return 0;
        }
        return HistoryChunk.decode(context.header, target.shard(), chunk).stream()
                .filter(applied -> applied.entry().index() >= target.fromIndex() && isInternal(applied))
                .count();
    }

    private static boolean isInternal(AppliedEntry applied) {
        boolean isInternal = applied.recordCount() == 0 && applied.entry().kind() != LogEntry.Kind.MEMBERSHIP;
        for (CommandCursor commands = new CommandCursor(applied.entry()); commands.next(); ) {
            CommandType type = CommandType.findById(commands.getType());
            // The leader logs a FENCE_KEY in place of a caller's Resolve.
            isInternal &=
                    type == null || (type.getSender() == CommandType.Sender.LEADER && type != CommandType.FENCE_KEY);
        }
        return isInternal;
    }

    /** Appends to a temporary file. An empty {@code chunk} completes it as {@code targetName}. The reserve of later levels stays free. */
    private boolean writeChunk(
            String temporaryName, String targetName, byte[] chunk, boolean isFirst, ReserveLevel level)
            throws IOException {
        boolean hasSpace = context.disk.getFreeBytes() > level.computeMinFreeBytes(context.options.reserveBytes());
        if (isFirst || !hasSpace) {
            context.disk.delete(temporaryName);
        }
        if (!hasSpace) {
            return false;
        }
        try (DiskFile file = context.disk.open(temporaryName, Disk.Mode.WRITE)) {
            file.write(
                    LittleEndian.wrap(new byte[Integer.BYTES + chunk.length])
                            .putInt(chunk.length)
                            .put(chunk)
                            .flip(),
                    file.getSize());
            if (chunk.length == 0) {
                file.sync();
                context.disk.rename(temporaryName, targetName);
                context.disk.syncDirectory();
            }
            return true;
        } catch (DiskFullException e) {
            context.disk.delete(temporaryName);
            return false;
        }
    }

    void refreshFiles(Runnable callback) {
        context.snapshotWriter.submit(() -> LostHistoryFile.listFiles(context.disk), listed -> {
            files = listed;
            callback.run();
        });
    }
}
