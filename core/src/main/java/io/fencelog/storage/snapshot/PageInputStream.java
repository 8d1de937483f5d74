package io.fencelog.storage.snapshot;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads and verifies {@link SnapshotPages}. */
final class PageInputStream extends InputStream {
    private static final int READ_BYTES = 64 * Disk.PAGE_BYTES;

    private final DiskFile file;
    private final long fileBytes;
    private ByteBuffer pages;
    private ByteBuffer payload = ByteBuffer.allocate(0);
    private long nextPagePosition;
    private int previousChecksum;
    private boolean isLastPage;

    /** The payload of the pages after the current one. */
    private long laterPayloadBytes;

    private PageInputStream(DiskFile file) throws IOException {
        this.file = file;
        fileBytes = file.getSize();
        pages = LittleEndian.wrap(new byte[getNextReadBytes()]).limit(0);
    }

    /** Verifies every page of {@code file}, and returns a stream at its start. */
    static PageInputStream openVerified(DiskFile file) throws IOException {
        long payloadBytes = new PageInputStream(file).verifyRemainingPages();
        PageInputStream input = new PageInputStream(file);
        input.laterPayloadBytes = payloadBytes;
        return input;
    }

    /** Is exact, like that of a file, because a state machine may use it to find the end of its snapshot. */
    @Override
    public int available() {
        return (int) Math.min(Integer.MAX_VALUE, laterPayloadBytes + payload.remaining());
    }

    @Override
    public int read() throws IOException {
        return fillPayload() ? Byte.toUnsignedInt(payload.get()) : -1;
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
        if (length > 0 && !fillPayload()) {
            return -1;
        }
        int count = Math.min(length, payload.remaining());
        payload.get(destination, offset, count);
        return count;
    }

    /** Returns the length of their payload. */
    private long verifyRemainingPages() throws IOException {
        long payloadBytes = 0;
        while (!isLastPage) {
            readNextPage();
            payloadBytes += payload.remaining();
        }
        return payloadBytes;
    }

    private boolean fillPayload() throws IOException {
        if (!payload.hasRemaining() && !isLastPage) {
            readNextPage();
        }
        return payload.hasRemaining();
    }

    private int getNextReadBytes() {
        return (int) Disk.alignToPage(Math.max(1, Math.min(READ_BYTES, fileBytes - nextPagePosition)));
    }

    private void readNextPage() throws IOException {
        if (!pages.hasRemaining()) {
            // A separate view, so that a failure leaves no unverified page readable.
            ByteBuffer nextPages =
                    pages.duplicate().order(pages.order()).clear().limit(getNextReadBytes());
            pages = SnapshotPages.verifyPages(
                    FileBytes.fillBuffer(file, nextPagePosition, nextPages), nextPagePosition, previousChecksum);
        }
        int start = pages.position();
        int length = pages.getInt(start + SnapshotPages.LENGTH_FIELD);
        isLastPage = nextPagePosition + Disk.PAGE_BYTES == fileBytes;
        boolean hasExpectedLength = isLastPage
                ? length >= 0 && length < SnapshotPages.PAYLOAD_BYTES
                : length == SnapshotPages.PAYLOAD_BYTES;
        if (!hasExpectedLength) {
            throw new DamagedFileException("the page at position=" + nextPagePosition
                    + " does not belong there in a file of " + fileBytes + " bytes");
        }
        previousChecksum = pages.getInt(start + SnapshotPages.CHECKSUM_FIELD);
        payload = pages.slice(start, length);
        laterPayloadBytes -= length;
        pages.position(start + Disk.PAGE_BYTES);
        nextPagePosition += Disk.PAGE_BYTES;
    }
}
