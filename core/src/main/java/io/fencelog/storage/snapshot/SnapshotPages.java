package io.fencelog.storage.snapshot;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A snapshot file is a byte stream cut into pages. Each page can be verified alone, so a donor never serves damaged
 * bytes; each names its predecessor's checksum, so a receiver detects pages from two different files.
 *
 * <pre>
 * 4084 bytes of payload, int32 payloadLength, int32 CRC32C of the previous page, int32 CRC32C     (little-endian)
 * </pre>
 *
 * The last page, and no other, has a shorter payload.
 */
final class SnapshotPages {
    static final int PAYLOAD_BYTES = Disk.PAGE_BYTES - 12;
    static final int LENGTH_FIELD = PAYLOAD_BYTES;
    static final int PREVIOUS_CHECKSUM_FIELD = PAYLOAD_BYTES + 4;
    static final int CHECKSUM_FIELD = PAYLOAD_BYTES + 8;

    private SnapshotPages() {}

    /** Completes the page at {@code start}, and returns its checksum. */
    static int finishPage(ByteBuffer pages, int start, int payloadLength, int previousChecksum) {
        pages.putInt(start + LENGTH_FIELD, payloadLength).putInt(start + PREVIOUS_CHECKSUM_FIELD, previousChecksum);
        int checksum = FileBytes.computeChecksum(pages, start, start + CHECKSUM_FIELD);
        pages.putInt(start + CHECKSUM_FIELD, checksum);
        return checksum;
    }

    /** Reads and verifies the pages from {@code position}, a page boundary, that hold {@code length} bytes. */
    static ByteBuffer readPages(DiskFile file, long position, long length) throws IOException {
        int previousChecksum = position == 0
                ? 0
                : FileBytes.readExactly(file, position - Integer.BYTES, Integer.BYTES)
                        .getInt();
        return verifyPages(
                FileBytes.readExactly(file, position, (int) Disk.alignToPage(length)), position, previousChecksum);
    }

    /** Verifies and returns {@code pages}, which were read at {@code position}, after a page with {@code previousChecksum}. */
    static ByteBuffer verifyPages(ByteBuffer pages, long position, int previousChecksum) throws DamagedFileException {
        int expectedChecksum = previousChecksum;
        for (int start = 0; start < pages.limit(); start += Disk.PAGE_BYTES) {
            if (pages.getInt(start + CHECKSUM_FIELD)
                    != FileBytes.computeChecksum(pages, start, start + CHECKSUM_FIELD)) {
                throw new DamagedFileException("the page at position=" + (position + start) + " has a wrong checksum");
            }
            if (pages.getInt(start + PREVIOUS_CHECKSUM_FIELD) != expectedChecksum) {
                throw new DamagedFileException("the page at position=" + (position + start) + " does not belong there");
            }
            expectedChecksum = pages.getInt(start + CHECKSUM_FIELD);
        }
        return pages;
    }
}
