package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.FileName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the sorted entries of a range of ordinals. Only the event loop uses the cached filters. The methods
 * that take a file block, and run on any thread.
 *
 * <pre>
 * per group: pages of entries, one page with the last ID of each of those, the pages of the group's filter
 * the group table: per group its last ID, int16 entryPageCount, int16 filterBlockCount
 * the {@link RunFooter}
 * </pre>
 */
public final class KeyRun {
    static final int GROUP_ROW_BYTES = KeyEntries.ID_BYTES + 2 * Short.BYTES;

    private static final int FROM_ORDINAL_FIELD = 3;
    private static final int BLOCKS_PER_PAGE = RunPages.CONTENT_BYTES / KeyFilter.BLOCK_BYTES;

    final FileName name;
    final long fromOrdinal;
    final long endOrdinal;
    final RunFooter footer;

    /** The uncached filters below this group have been read once, so the page cache may hold them. */
    int prefetchedFilterCount;

    private final byte[] groupRows;

    /** The first page of each group, and then that of the group table. */
    private final int[] firstPages;

    /** The filters of the first groups. */
    private final List<byte[]> cachedFilters = new ArrayList<>();

    private long cachedFilterBytes;

    KeyRun(FileName name, RunFooter footer, byte[] groupRows) {
        this.name = name;
        this.footer = footer;
        this.groupRows = groupRows;
        fromOrdinal = getFromOrdinal(name);
        endOrdinal = getEndOrdinal(name);
        firstPages = new int[footer.groupCount() + 1];
        for (int group = 0; group < footer.groupCount(); group++) {
            firstPages[group + 1] = getFilterPage(group) + RunPages.countPages(getFilterBytes(group));
        }
    }

    /** Verifies every page of a run, and returns its number of keys, or 0 if a later one of {@code files} replaces it. Blocks. */
    public static long verifyFile(FileSource source, FileHeader header, FileName name, List<FileName> files)
            throws IOException {
        KeyRun run = load(source, header, name);
        for (int group = 0; group < run.footer.groupCount(); group++) {
            run.verifyGroup(source, group);
        }
        boolean isReplaced = files.stream()
                .anyMatch(other -> other.kind() == FileName.Kind.KEYS
                        && other.getFileId() > name.getFileId()
                        && getFromOrdinal(other) <= run.fromOrdinal
                        && getEndOrdinal(other) >= run.endOrdinal);
        return isReplaced ? 0 : run.footer.entryCount();
    }

    static KeyRun load(FileSource source, FileHeader header, FileName name) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            int footerPage = (int) (file.getSize() / Disk.PAGE_BYTES) - 1;
            RunFooter footer = RunFooter.decode(header, RunPages.readContents(file, name.getFileId(), footerPage, 1));
            int pageCount = RunPages.countPages(footer.groupCount() * GROUP_ROW_BYTES);
            return new KeyRun(
                    name, footer, RunPages.readContents(file, name.getFileId(), footerPage - pageCount, pageCount));
        }
    }

    public static long getFromOrdinal(FileName name) {
        return name.fields().get(FROM_ORDINAL_FIELD);
    }

    public static long getEndOrdinal(FileName name) {
        return name.fields().get(FROM_ORDINAL_FIELD + 1);
    }

    /** Returns whether an ordinal of this run may have no entry for another reason than expiry. */
    boolean lacksKeys() {
        // The count reveals an abandonment before directory format 5.
        return footer.hasAbandonedKeys()
                || (footer.horizonMillis() == 0 && footer.entryCount() < endOrdinal - fromOrdinal);
    }

    /** Returns the first group whose last ID is not below {@code id}, or the number of groups. */
    int findGroup(byte[] id) {
        return KeyEntries.findCeilingRow(groupRows, GROUP_ROW_BYTES, footer.groupCount(), id);
    }

    KeyId getLastId(int group) {
        return KeyEntries.decodeId(groupRows, group * GROUP_ROW_BYTES);
    }

    byte @Nullable [] findCachedFilter(int group) {
        return group < cachedFilters.size() ? cachedFilters.get(group) : null;
    }

    /** The search of one group. */
    record Search(KeyRun run, int group, long hash, boolean hasPassedFilter) {}

    KeyLookup.@Nullable Settled findVerdict(DiskFile file, Search search, byte[] id) throws IOException {
        int group = search.group();
        int block = selectBlock(group, search.hash());
        if (!search.hasPassedFilter()
                && !KeyFilter.mayContain(
                        readPage(file, getFilterPage(group) + block / BLOCKS_PER_PAGE),
                        block % BLOCKS_PER_PAGE,
                        search.hash())) {
            return null;
        }
        byte[] lastIds = readPage(file, getFilterPage(group) - 1);
        byte[] entries = readPage(
                file,
                firstPages[group]
                        + KeyEntries.findCeilingRow(lastIds, KeyEntries.ID_BYTES, getEntryPageCount(group), id));
        for (int index = 0; index < entries.length; index += KeyEntries.getLength(entries, index)) {
            if (KeyEntries.compareIds(entries, index, id, 0) == 0) {
                return KeyEntries.decodeVerdict(entries, index);
            }
        }
        return null;
    }

    byte[] readEntries(FileSource source, int group) throws IOException {
        return readPages(source, firstPages[group], getFilterPage(group) - 1);
    }

    /** Like {@link #readEntries}, but omits damaged pages. No entry spans two pages. */
    byte[] readIntactEntries(FileSource source, int group) throws IOException {
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        for (int page = firstPages[group]; page < getFilterPage(group) - 1; page++) {
            try {
                entries.writeBytes(readPages(source, page, page + 1));
            } catch (DamagedFileException expected) {
                // The keys of this page are abandoned.
            }
        }
        return entries.toByteArray();
    }

    byte[] readFilter(FileSource source, int group) throws IOException {
        return readPages(source, getFilterPage(group), firstPages[group + 1]);
    }

    void verifyGroup(FileSource source, int group) throws IOException {
        readPages(source, firstPages[group], firstPages[group + 1]);
    }

    long getFileBytes() {
        return (firstPages[footer.groupCount()] + RunPages.countPages(groupRows.length) + 1L) * Disk.PAGE_BYTES;
    }

    /** Returns the heap size without filters. */
    long getTableBytes() {
        return groupRows.length + (long) Integer.BYTES * firstPages.length;
    }

    int getFilterBytes(int group) {
        return KeyFilter.BLOCK_BYTES * LittleEndian.getShort(groupRows, (group + 1) * GROUP_ROW_BYTES - Short.BYTES);
    }

    int getCachedFilterCount() {
        return cachedFilters.size();
    }

    long getCachedFilterBytes() {
        return cachedFilterBytes;
    }

    /** Caches the filter of the first group that has none. */
    void cacheFilter(byte[] filter) {
        cachedFilters.add(filter);
        cachedFilterBytes += filter.length;
    }

    void evictFilters(long retainedBytes) {
        while (cachedFilterBytes > retainedBytes) {
            prefetchedFilterCount = 0;
            cachedFilterBytes -= cachedFilters.remove(cachedFilters.size() - 1).length;
        }
    }

    int selectBlock(int group, long hash) {
        return KeyFilter.selectBlock(hash, getFilterBytes(group) / KeyFilter.BLOCK_BYTES);
    }

    private int getEntryPageCount(int group) {
        return LittleEndian.getShort(groupRows, group * GROUP_ROW_BYTES + KeyEntries.ID_BYTES);
    }

    private int getFilterPage(int group) {
        return firstPages[group] + getEntryPageCount(group) + 1;
    }

    private byte[] readPage(DiskFile file, int page) throws IOException {
        return RunPages.readContents(file, name.getFileId(), page, 1);
    }

    private byte[] readPages(FileSource source, int firstPage, int endPage) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            return RunPages.readContents(file, name.getFileId(), firstPage, endPage - firstPage);
        }
    }
}
