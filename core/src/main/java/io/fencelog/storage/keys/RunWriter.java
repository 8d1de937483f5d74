package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.WritePacer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes one {@link KeyRun} in any number of tasks. Snapshot writer only. */
final class RunWriter {
    private static final int MAX_ENTRY_PAGES_PER_GROUP = 64;

    private final StorageContext context;
    private final PageFileWriter file;
    private final long seed;
    private final int entryPagesPerGroup;
    private final PageBuilder entryPage = new PageBuilder();
    private final ByteBuffer lastIds = ByteBuffer.allocate(RunPages.CONTENT_BYTES);
    private final ByteArrayOutputStream groupRows = new ByteArrayOutputStream();
    private final byte[] lastId = KeyEntries.encodeId(KeyId.MIN);
    private final long[] groupHashes;
    private final ExpirySample expiries = new ExpirySample();
    private boolean hasStoredExpiry;
    private int groupEntryCount;
    private long entryCount;
    private long untimedCount;
    private long minTimeMillis = Long.MAX_VALUE;
    private long horizonMillis;
    private boolean hasAbandonedKeys;

    RunWriter(StorageContext context, ReplicaId replica, long seed) throws IOException {
        this.context = context;
        file = new PageFileWriter(context, replica);
        this.seed = Hashing.mix(seed + file.draftName.getFileId());
        entryPagesPerGroup = Math.min(MAX_ENTRY_PAGES_PER_GROUP, context.options.ioBytes() / Disk.PAGE_BYTES);
        groupHashes = new long[entryPagesPerGroup * PageLayout.MAX_ENTRY_BYTES / KeyEntries.FIXED_BYTES];
    }

    void paceWrites(WritePacer.Job job) {
        file.paceWrites(job);
    }

    void markAbandonedKeys() {
        hasAbandonedKeys = true;
    }

    /** Drops the expired ones among later entries, and records that the run may lack such entries. */
    void raiseHorizon(long minHorizonMillis) {
        horizonMillis = Math.max(horizonMillis, minHorizonMillis);
    }

    /** Takes entries in ascending order. Of those with the same ID, it keeps the first. */
    void addEntry(byte[] array, int index) throws IOException {
        long timeMillis = KeyEntries.getTimeMillis(array, index);
        long expiryMillis = KeyEntries.getExpiryMillis(array, index);
        int order = KeyEntries.compareIds(lastId, 0, array, index);
        if (order > 0) {
            throw new DamagedFileException("entry=" + entryCount + " of " + file.draftName + " is out of order");
        }
        if (order == 0 || expiryMillis < horizonMillis) {
            return;
        }
        while (!entryPage.tryAddEntry(array, index)) {
            finishEntryPage();
            if (lastIds.position() == entryPagesPerGroup * KeyEntries.ID_BYTES) {
                finishGroup();
            }
        }
        System.arraycopy(array, index, lastId, 0, lastId.length);
        groupHashes[groupEntryCount++] = KeyEntries.hashId(array, index, seed);
        entryCount++;
        expiries.addExpiry(expiryMillis);
        hasStoredExpiry |= KeyEntries.getStoredExpiryMillis(array, index) != KeyTimes.NO_TIME;
        if (timeMillis == KeyTimes.NO_TIME) {
            untimedCount++;
        } else {
            minTimeMillis = Math.min(minTimeMillis, timeMillis);
        }
    }

    /** Ends every task, because the next one may use the buffer for another file. */
    void writeBuffer() throws IOException {
        file.writeBuffer();
    }

    KeyRun finishRun(long fromOrdinal, long endOrdinal) throws IOException {
        if (groupEntryCount > 0) {
            finishEntryPage();
            finishGroup();
        }
        byte[] rows = groupRows.toByteArray();
        RunFooter footer = new RunFooter(
                seed,
                rows.length / GroupTable.ROW_BYTES,
                entryCount,
                untimedCount,
                minTimeMillis,
                KeyEntries.getTimeMillis(lastId, 0),
                horizonMillis,
                hasAbandonedKeys,
                true,
                hasStoredExpiry ? expiries.computeQuantiles() : new long[0]);
        file.addPages(ByteBuffer.wrap(rows));
        file.addPages(ByteBuffer.wrap(footer.encode(context.header)));
        FileName draftName = file.draftName;
        FileName name = FileName.of(
                FileName.Kind.KEYS,
                draftName.getShard(),
                draftName.getIncarnation(),
                draftName.getFileId(),
                fromOrdinal,
                endOrdinal);
        file.finishFile(name);
        return new KeyRun(name, footer, rows);
    }

    void deleteDraft() throws IOException {
        file.deleteDraft();
    }

    private void finishEntryPage() throws IOException {
        file.addPages(entryPage.finishPage());
        lastIds.put(lastId);
    }

    private void finishGroup() throws IOException {
        ByteBuffer filter = KeyFilter.createGroupFilter(groupHashes, groupEntryCount);
        groupRows.writeBytes(GroupTable.encodeRow(
                lastId, lastIds.position() / KeyEntries.ID_BYTES, filter.limit() / KeyFilter.BLOCK_BYTES));
        file.addPages(lastIds.flip());
        file.addPages(filter);
        lastIds.clear();
        groupEntryCount = 0;
    }
}
