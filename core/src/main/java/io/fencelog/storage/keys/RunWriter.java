package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes one {@link KeyRun} in any number of tasks. The file gets its final name once it is durable. Snapshot writer only. */
final class RunWriter {
    private static final int MAX_ENTRY_PAGES_PER_GROUP = 64;

    private final StorageContext context;
    private final FileName draftName;
    private final DiskFile file;
    private final long seed;
    private final int entryPagesPerGroup;
    private final ByteBuffer entryPage = ByteBuffer.allocate(RunPages.CONTENT_BYTES);
    private final ByteBuffer lastIds = ByteBuffer.allocate(RunPages.CONTENT_BYTES);
    private final ByteArrayOutputStream groupRows = new ByteArrayOutputStream();
    private final byte[] lastId = KeyEntries.encodeId(KeyId.MIN);
    private final long[] groupHashes;
    private final List<byte[]> retainedFilters = new ArrayList<>();
    private long retainableFilterBytes;
    private int groupEntryCount;
    private int pageCount;
    private long entryCount;
    private long untimedCount;
    private long minTimeMillis = Long.MAX_VALUE;
    private long horizonMillis;
    private boolean hasAbandonedKeys;

    /** The run starts with up to {@code retainableFilterBytes} of its filters in memory. */
    RunWriter(StorageContext context, ReplicaId replica, long seed, long retainableFilterBytes) throws IOException {
        this.context = context;
        this.retainableFilterBytes = retainableFilterBytes;
        draftName = replica.getFileName(
                FileName.Kind.KEYDRAFT, context.fileIds.allocateStoredId(FileIds.Creator.SNAPSHOT_WRITER));
        this.seed = Hashing.mix(seed + draftName.getFileId());
        entryPagesPerGroup = Math.min(MAX_ENTRY_PAGES_PER_GROUP, context.options.ioBytes() / Disk.PAGE_BYTES);
        groupHashes = new long[entryPagesPerGroup * RunPages.CONTENT_BYTES / KeyEntries.FIXED_BYTES];
        file = context.openFiles.openFile(draftName, Disk.Mode.WRITE_DIRECT);
    }

    void markAbandonedKeys() {
        hasAbandonedKeys = true;
    }

    /** Drops the expired ones among later entries, and records that the run may lack such entries. */
    void raiseHorizon(long minHorizonMillis) {
        horizonMillis = Math.max(horizonMillis, minHorizonMillis);
    }

    /** Takes entries in ascending order. Runs may overlap after a repair, so a repeated entry is skipped. */
    void addEntry(byte[] array, int index) throws IOException {
        long timeMillis = KeyEntries.getTimeMillis(array, index);
        int order = KeyEntries.compareIds(lastId, 0, array, index);
        if (order > 0) {
            throw new DamagedFileException("entry=" + entryCount + " of " + draftName + " is out of order");
        }
        if (order == 0 || KeyTimes.isExpired(timeMillis, horizonMillis)) {
            return;
        }
        int length = KeyEntries.getLength(array, index);
        if (length > entryPage.remaining()) {
            finishEntryPage();
            if (lastIds.position() == entryPagesPerGroup * KeyEntries.ID_BYTES) {
                finishGroup();
            }
        }
        entryPage.put(array, index, length);
        System.arraycopy(array, index, lastId, 0, lastId.length);
        groupHashes[groupEntryCount++] = KeyEntries.hashId(array, index, seed);
        entryCount++;
        if (timeMillis == KeyTimes.NO_TIME) {
            untimedCount++;
        } else {
            minTimeMillis = Math.min(minTimeMillis, timeMillis);
        }
    }

    /** Ends every task, because the next one may use the buffer for another file. */
    void writeBuffer() throws IOException {
        ByteBuffer buffer = context.snapshotBuffer.flip();
        if (buffer.hasRemaining()) {
            file.write(buffer, (long) pageCount * Disk.PAGE_BYTES - buffer.remaining());
        }
        buffer.clear();
    }

    KeyRun finishRun(long fromOrdinal, long endOrdinal) throws IOException {
        if (groupEntryCount > 0) {
            finishEntryPage();
            finishGroup();
        }
        byte[] rows = groupRows.toByteArray();
        RunFooter footer = new RunFooter(
                seed,
                rows.length / KeyRun.GROUP_ROW_BYTES,
                entryCount,
                untimedCount,
                minTimeMillis,
                KeyEntries.getTimeMillis(lastId, 0),
                horizonMillis,
                hasAbandonedKeys);
        addPages(ByteBuffer.wrap(rows));
        addPages(ByteBuffer.wrap(footer.encode(context.header)));
        writeBuffer();
        file.sync();
        FileName name = FileName.of(
                FileName.Kind.KEYS,
                draftName.getShard(),
                draftName.getIncarnation(),
                draftName.getFileId(),
                fromOrdinal,
                endOrdinal);
        context.disk.rename(draftName.toString(), name.toString());
        context.disk.syncDirectory();
        context.openFiles.closeFile(file);
        KeyRun run = new KeyRun(name, footer, rows);
        retainedFilters.forEach(run::cacheFilter);
        return run;
    }

    void deleteDraft() throws IOException {
        context.openFiles.closeFile(file);
        context.disk.delete(draftName.toString());
    }

    private void finishEntryPage() throws IOException {
        addPages(entryPage.flip());
        entryPage.clear();
        lastIds.put(lastId);
    }

    private void finishGroup() throws IOException {
        byte[] filter = KeyFilter.createFilter(groupHashes, groupEntryCount);
        byte[] row = new byte[KeyRun.GROUP_ROW_BYTES];
        LittleEndian.wrap(row)
                .put(lastId)
                .putShort((short) (lastIds.position() / KeyEntries.ID_BYTES))
                .putShort((short) (filter.length / KeyFilter.BLOCK_BYTES));
        groupRows.writeBytes(row);
        addPages(lastIds.flip());
        addPages(ByteBuffer.wrap(filter));
        lastIds.clear();
        groupEntryCount = 0;
        retainableFilterBytes -= filter.length;
        if (retainableFilterBytes >= 0) {
            retainedFilters.add(filter);
        }
    }

    private void addPages(ByteBuffer contents) throws IOException {
        for (int index = 0; index < contents.limit(); index += RunPages.CONTENT_BYTES) {
            if (!context.snapshotBuffer.hasRemaining()) {
                writeBuffer();
            }
            RunPages.putPage(
                    context.snapshotBuffer,
                    draftName.getFileId(),
                    pageCount++,
                    contents.slice(index, Math.min(RunPages.CONTENT_BYTES, contents.limit() - index)));
        }
    }
}
