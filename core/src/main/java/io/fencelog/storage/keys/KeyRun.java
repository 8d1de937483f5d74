package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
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
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the sorted entries of a range of ordinals. Thread-safe. The methods that take a file block.
 *
 * <pre>
 * per group: pages of entries ({@link PageLayout}), one page with the last ID of each of those, the pages of the group's filter
 * the {@link GroupTable}
 * the {@link RunFooter}
 * </pre>
 */
public final class KeyRun {
    private static final int FROM_ORDINAL_FIELD = 3;

    final FileName name;
    final long fromOrdinal;
    final long endOrdinal;
    final RunFooter footer;
    final GroupTable groups;

    /** Identifies the contents, also in a directory whose file IDs a restore has set back: the seed is random for each boot. */
    final long fingerprint;

    KeyRun(FileName name, RunFooter footer, byte[] groupRows) {
        this.name = name;
        this.footer = footer;
        groups = new GroupTable(name.getFileId(), groupRows);
        fromOrdinal = getFromOrdinal(name);
        endOrdinal = getEndOrdinal(name);
        fingerprint = Hashing.combine(Hashing.combine(footer.seed(), name.getFileId()), footer.entryCount());
    }

    /**
     * Verifies every page of a run or a filter. Returns the keys of a run that no later one of {@code files} replaces, and otherwise
     * 0. Blocks.
     */
    public static long verifyFile(FileSource source, FileHeader header, FileName name, List<FileName> files)
            throws IOException {
        RunPages.verifyFile(source, name);
        if (name.isKeyFilter()) {
            return 0;
        }
        KeyRun run = load(source, header, name);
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
            int pageCount = RunPages.countPages(footer.groupCount() * GroupTable.ROW_BYTES);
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

    /** {@link GroupTable#reachesId} must hold. {@code page} is a buffer of one page. */
    KeyLookup.@Nullable Settled findVerdict(DiskFile file, byte[] id, ByteBuffer page) throws IOException {
        GroupTable.Group group = groups.findGroup(file, id);
        long hash = KeyEntries.hashId(id, 0, footer.seed());
        int block = KeyFilter.selectGroupBlock(hash, group.filterBlockCount());
        RunPages.readPages(
                file, name.getFileId(), group.getFilterPage() + block / KeyFilter.BLOCKS_PER_PAGE, page.clear());
        if (!KeyFilter.mayContain(page, block % KeyFilter.BLOCKS_PER_PAGE, hash)) {
            return null;
        }
        byte[] lastIds = RunPages.readContents(file, name.getFileId(), group.getLastIdsPage(), 1);
        int row = KeyEntries.findCeilingRow(lastIds, KeyEntries.ID_BYTES, group.entryPageCount(), id);
        byte[] entries = readEntries(file, group.firstPage() + row, 1);
        for (int index = 0; index < entries.length; index += KeyEntries.getLength(entries, index)) {
            if (KeyEntries.compareIds(entries, index, id, 0) == 0) {
                return KeyEntries.decodeVerdict(entries, index);
            }
        }
        return null;
    }

    byte[] readEntries(DiskFile file, GroupTable.Group group) throws IOException {
        return readEntries(file, group.firstPage(), group.entryPageCount());
    }

    /** Returns the entries of a group without those of damaged pages. No entry spans two pages. */
    byte[] readIntactEntries(FileSource source, int groupNumber) throws IOException {
        ByteArrayOutputStream entries = new ByteArrayOutputStream();
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            GroupTable.Group group = groups.readGroup(file, groupNumber);
            for (int page = group.firstPage(); page < group.getLastIdsPage(); page++) {
                try {
                    entries.writeBytes(readEntries(file, page, 1));
                } catch (DamagedFileException expected) {
                    // The keys of this page are abandoned.
                }
            }
        }
        return entries.toByteArray();
    }

    void verifyGroup(FileSource source, int groupNumber) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            GroupTable.Group group = groups.readGroup(file, groupNumber);
            RunPages.readContents(file, name.getFileId(), group.firstPage(), group.getEndPage() - group.firstPage());
        }
    }

    long getFileBytes() {
        return (groups.getEndPage() + 1L) * Disk.PAGE_BYTES;
    }

    private byte[] readEntries(DiskFile file, int firstPage, int pageCount) throws IOException {
        ByteBuffer pages = LittleEndian.wrap(new byte[pageCount * Disk.PAGE_BYTES]);
        RunPages.readPages(file, name.getFileId(), firstPage, pages);
        EntryPage page = new EntryPage();
        ByteArrayOutputStream entries = new ByteArrayOutputStream(0);
        for (int index = 0; index < pages.limit(); index += Disk.PAGE_BYTES) {
            page.loadPage(footer, pages, index);
            entries.write(page.entries, 0, page.length);
        }
        return entries.toByteArray();
    }
}
