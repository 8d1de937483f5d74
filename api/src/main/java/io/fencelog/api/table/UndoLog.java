package io.fencelog.api.table;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The old contents of the {@link LongTable} slots that were overwritten since one snapshot. The table's thread records
 * them, and the snapshot's thread reverts them in its copy of each page. Copying every written page instead would
 * double a busy table within milliseconds; see journal/capacity.md.
 *
 * <p>Invariant: a slot is recorded before it is written, and a page is copied before its records are taken. So the copy
 * holds no write that the records do not revert.
 */
final class UndoLog {
    /** Keeps the records of a page smaller than a copy of it. */
    private static final int MAX_RECORDS_PER_PAGE = 256;

    private static final SlotRecord PAGE_READ = new SlotRecord(0, 0, 0, 0, MAX_RECORDS_PER_PAGE, null);

    /** The newest record of each page, at the page's first index in the snapshot's directory. */
    private final AtomicReferenceArray<@Nullable SlotRecord> newestRecords;

    private final PageLayout layout;
    private volatile boolean finished;

    private record SlotRecord(
            int slot,
            long keyComplement,
            long value,
            long tag,
            int recordCount,
            @Nullable SlotRecord older) {}

    UndoLog(PageLayout layout, int directoryLength) {
        this.layout = layout;
        newestRecords = new AtomicReferenceArray<>(directoryLength);
    }

    int getDirectoryLength() {
        return newestRecords.length();
    }

    /** Records {@code slot} of {@code page}. Returns false if the page was read already, or has too many records. */
    boolean tryRecordSlot(int pageIndex, long[] page, int slot) {
        SlotRecord older = newestRecords.get(pageIndex);
        int recordCount = older == null ? 0 : older.recordCount;
        return recordCount < MAX_RECORDS_PER_PAGE
                && newestRecords.compareAndSet(
                        pageIndex,
                        older,
                        new SlotRecord(
                                slot,
                                page[slot],
                                page[slot + PageLayout.VALUE],
                                layout.getTag(page, slot),
                                recordCount + 1,
                                older));
    }

    /** Returns whether the snapshot no longer uses the page. */
    @SuppressWarnings("ReferenceEquality") // PAGE_READ is a sentinel.
    boolean isPageRead(int pageIndex) {
        return newestRecords.get(pageIndex) == PAGE_READ;
    }

    /** Fills {@code copy} with the slots that {@code page} had at the snapshot. */
    void readPage(int pageIndex, long[] page, long[] copy) {
        if (isPageRead(pageIndex)) {
            throw new IllegalStateException("a snapshot can be written only once");
        }
        System.arraycopy(page, 0, copy, 0, page.length);
        for (SlotRecord record = newestRecords.getAndSet(pageIndex, PAGE_READ); record != null; record = record.older) {
            layout.setSlot(copy, record.slot, record.keyComplement, record.value, record.tag);
        }
    }

    void markFinished() {
        finished = true;
    }

    /** Returns whether the snapshot has read all its pages. */
    boolean isFinished() {
        return finished;
    }
}
