package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The pages of a run or a filter. The checksum covers the file ID and the page number, so a misplaced page counts as damage.
 *
 * <pre>
 * contents, padding, int32 contentLength, int32 pageNumber, int64 fileId, int32 CRC32C          (little-endian)
 * </pre>
 */
final class RunPages {
    /** A multiple of the size of a filter block. */
    static final int CONTENT_BYTES = Disk.PAGE_BYTES - KeyFilter.BLOCK_BYTES;

    private static final int CHECKSUM_FIELD = Disk.PAGE_BYTES - Integer.BYTES;
    private static final int FILE_ID_FIELD = CHECKSUM_FIELD - Long.BYTES;
    private static final int NUMBER_FIELD = FILE_ID_FIELD - Integer.BYTES;
    private static final int LENGTH_FIELD = NUMBER_FIELD - Integer.BYTES;
    private static final int PAGES_PER_VERIFICATION = 64;
    private static final byte[] PADDING = new byte[LENGTH_FIELD];

    private RunPages() {}

    static int countPages(int contentBytes) {
        return (contentBytes + CONTENT_BYTES - 1) / CONTENT_BYTES;
    }

    /** Appends a page with the remaining bytes of {@code contents} to the little-endian {@code output}. */
    static void putPage(ByteBuffer output, long fileId, int pageNumber, ByteBuffer contents) {
        int startIndex = output.position();
        int length = contents.remaining();
        output.put(contents).put(PADDING, 0, LENGTH_FIELD - length);
        output.putInt(length).putInt(pageNumber).putLong(fileId);
        output.putInt(FileBytes.computeChecksum(output, startIndex, startIndex + CHECKSUM_FIELD));
    }

    /** Fills {@code pages} from its start to its limit with consecutive pages, and verifies them. Blocks. */
    static void readPages(DiskFile file, long fileId, int firstPage, ByteBuffer pages) throws IOException {
        verifyPages(FileBytes.fillBuffer(file, (long) firstPage * Disk.PAGE_BYTES, pages), fileId, firstPage);
    }

    /** Returns the length of the contents of the verified page at {@code index}. */
    static int getContentLength(ByteBuffer pages, int index) {
        return pages.getInt(index + LENGTH_FIELD);
    }

    /** Returns the verified contents of consecutive pages. Blocks. */
    static byte[] readContents(DiskFile file, long fileId, int firstPage, int pageCount) throws IOException {
        ByteBuffer pages = FileBytes.readExactly(file, (long) firstPage * Disk.PAGE_BYTES, pageCount * Disk.PAGE_BYTES);
        verifyPages(pages, fileId, firstPage);
        int totalLength = 0;
        for (int index = 0; index < pages.limit(); index += Disk.PAGE_BYTES) {
            totalLength += getContentLength(pages, index);
        }
        byte[] contents = new byte[totalLength];
        for (int index = 0, position = 0; position < totalLength; index += Disk.PAGE_BYTES) {
            int length = getContentLength(pages, index);
            pages.get(index, contents, position, length);
            position += length;
        }
        return contents;
    }

    /** Verifies every page of a file. Blocks. */
    static void verifyFile(FileSource source, FileName name) throws IOException {
        try (DiskFile file = FileBytes.openExisting(source, name)) {
            int pageCount = (int) (Disk.alignToPage(file.getSize()) / Disk.PAGE_BYTES);
            for (int page = 0; page < pageCount; page += PAGES_PER_VERIFICATION) {
                readContents(file, name.getFileId(), page, Math.min(PAGES_PER_VERIFICATION, pageCount - page));
            }
        }
    }

    private static void verifyPages(ByteBuffer pages, long fileId, int firstPage) throws DamagedFileException {
        for (int index = 0, page = firstPage; index < pages.limit(); index += Disk.PAGE_BYTES, page++) {
            if (pages.getInt(index + CHECKSUM_FIELD) != FileBytes.computeChecksum(pages, index, index + CHECKSUM_FIELD)
                    || pages.getLong(index + FILE_ID_FIELD) != fileId
                    || pages.getInt(index + NUMBER_FIELD) != page) {
                throw new DamagedFileException("page=" + page + " has a wrong checksum or position");
            }
        }
    }
}
