package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.util.Arrays;

/**
 * Locates the groups of a run. The table stays on disk, in sections of equal length, and the heap has the last row of each
 * section: at most 30 KiB per run. Thread-safe. The methods that take a file block.
 *
 * <pre>
 * per group: its last ID, int16 entryPageCount, int16 filterBlockCount
 * </pre>
 */
final class GroupTable {
    static final int ROW_BYTES = KeyEntries.ID_BYTES + 2 * Short.BYTES;

    private static final int PREFERRED_SECTION_COUNT = 256;
    private static final int MAX_SECTION_COUNT = 1024;

    /** Less than a page. Only a run above 32 GiB has longer sections. */
    private static final int PREFERRED_MAX_SECTION_ROWS = 128;

    private final long fileId;
    private final int groupCount;
    private final int sectionRowCount;
    private final int sectionCount;
    private final byte[] lastRows;

    /** The first page of each section's groups, and then that of the table. */
    private final int[] firstPages;

    /** The pages of one group: its entries, their last IDs, and its filter. */
    record Group(int number, KeyId lastId, int firstPage, int entryPageCount, int filterBlockCount) {
        int getLastIdsPage() {
            return firstPage + entryPageCount;
        }

        int getFilterPage() {
            return getLastIdsPage() + 1;
        }

        int getEndPage() {
            return getFilterPage() + RunPages.countPages(filterBlockCount * KeyFilter.BLOCK_BYTES);
        }
    }

    GroupTable(long fileId, byte[] rows) {
        this.fileId = fileId;
        groupCount = rows.length / ROW_BYTES;
        sectionRowCount = Math.max(
                1 + groupCount / MAX_SECTION_COUNT,
                Math.min(PREFERRED_MAX_SECTION_ROWS, 1 + groupCount / PREFERRED_SECTION_COUNT));
        sectionCount = (groupCount + sectionRowCount - 1) / sectionRowCount;
        lastRows = new byte[sectionCount * ROW_BYTES];
        firstPages = new int[sectionCount + 1];
        for (int group = 0, page = 0; group < groupCount; group++) {
            int section = group / sectionRowCount;
            page = decodeRow(rows, group, group, page).getEndPage();
            firstPages[section + 1] = page;
            System.arraycopy(rows, group * ROW_BYTES, lastRows, section * ROW_BYTES, ROW_BYTES);
        }
    }

    static byte[] encodeRow(byte[] lastId, int entryPageCount, int filterBlockCount) {
        return LittleEndian.wrap(new byte[ROW_BYTES])
                .put(lastId)
                .putShort((short) entryPageCount)
                .putShort((short) filterBlockCount)
                .array();
    }

    /** Returns the page that follows the table. */
    int getEndPage() {
        return firstPages[sectionCount] + RunPages.countPages(groupCount * ROW_BYTES);
    }

    long getHeapBytes() {
        return lastRows.length + (long) Integer.BYTES * firstPages.length;
    }

    /** Returns the number of groups below {@code id}, rounded down to whole sections. */
    int estimateGroupsBelow(byte[] id) {
        return Math.min(groupCount, findSection(id) * sectionRowCount);
    }

    /** Returns whether the run has an entry with {@code id} or a higher one. */
    boolean reachesId(byte[] id) {
        return findSection(id) < sectionCount;
    }

    /** Returns the first group whose last ID is not below {@code id}. {@link #reachesId} must hold. */
    Group findGroup(DiskFile file, byte[] id) throws IOException {
        int section = findSection(id);
        byte[] rows = readSection(file, section);
        return decodeGroup(section, rows, KeyEntries.findCeilingRow(rows, ROW_BYTES, rows.length / ROW_BYTES, id));
    }

    Group readGroup(DiskFile file, int number) throws IOException {
        int section = number / sectionRowCount;
        return decodeGroup(section, readSection(file, section), number % sectionRowCount);
    }

    private int findSection(byte[] id) {
        return KeyEntries.findCeilingRow(lastRows, ROW_BYTES, sectionCount, id);
    }

    private byte[] readSection(DiskFile file, int section) throws IOException {
        int fromIndex = section * sectionRowCount * ROW_BYTES;
        int length = Math.min(sectionRowCount * ROW_BYTES, groupCount * ROW_BYTES - fromIndex);
        if (length == ROW_BYTES) {
            return Arrays.copyOfRange(lastRows, section * ROW_BYTES, (section + 1) * ROW_BYTES);
        }
        int skippedBytes = fromIndex % RunPages.CONTENT_BYTES;
        byte[] contents = RunPages.readContents(
                file,
                fileId,
                firstPages[sectionCount] + fromIndex / RunPages.CONTENT_BYTES,
                RunPages.countPages(skippedBytes + length));
        return Arrays.copyOfRange(contents, skippedBytes, skippedBytes + length);
    }

    private Group decodeGroup(int section, byte[] rows, int row) {
        int page = firstPages[section];
        for (int earlierRow = 0; earlierRow < row; earlierRow++) {
            page = decodeRow(rows, earlierRow, 0, page).getEndPage();
        }
        return decodeRow(rows, row, section * sectionRowCount + row, page);
    }

    private static Group decodeRow(byte[] rows, int row, int number, int firstPage) {
        int index = row * ROW_BYTES;
        return new Group(
                number,
                KeyEntries.decodeId(rows, index),
                firstPage,
                LittleEndian.getShort(rows, index + KeyEntries.ID_BYTES),
                LittleEndian.getShort(rows, index + KeyEntries.ID_BYTES + Short.BYTES));
    }
}
