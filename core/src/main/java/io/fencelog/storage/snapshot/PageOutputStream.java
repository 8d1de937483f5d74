package io.fencelog.storage.snapshot;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes {@link SnapshotPages}. {@link #close} has no effect, so a state machine may close it. */
final class PageOutputStream extends OutputStream {
    private final DiskFile file;
    private final ByteBuffer pages;
    private final Pacer pacer;
    private long filePosition;
    private int pageStart;
    private int previousChecksum;
    private @Nullable IOException failure;

    /** Blocks until a write may start. */
    @FunctionalInterface
    interface Pacer {
        void awaitTurn(long position, int length);
    }

    PageOutputStream(DiskFile file, ByteBuffer pages, Pacer pacer) {
        this.pacer = pacer;
        this.file = file;
        this.pages = pages.clear();
    }

    @Override
    public void write(int value) throws IOException {
        pages.put((byte) value);
        finishPageIfFull();
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, source.length);
        for (int copied = 0; copied < length; ) {
            int count = Math.min(length - copied, pageStart + SnapshotPages.PAYLOAD_BYTES - pages.position());
            pages.put(source, offset + copied, count);
            copied += count;
            finishPageIfFull();
        }
    }

    /** Writes the last page and returns the size of the file. */
    long finish() throws IOException {
        checkWrites();
        finishPage();
        writePages();
        return filePosition;
    }

    /** Throws the first failure of the disk, which a state machine may have caught or wrapped. */
    void checkWrites() throws IOException {
        if (failure != null) {
            throw failure;
        }
    }

    private void finishPageIfFull() throws IOException {
        if (pages.position() - pageStart == SnapshotPages.PAYLOAD_BYTES) {
            finishPage();
            if (!pages.hasRemaining()) {
                writePages();
            }
        }
    }

    private void finishPage() {
        previousChecksum = SnapshotPages.finishPage(pages, pageStart, pages.position() - pageStart, previousChecksum);
        pageStart += Disk.PAGE_BYTES;
        pages.position(pageStart);
    }

    /** Stays usable after a failure, because a state machine's own streams may flush while the exception unwinds. */
    private void writePages() throws IOException {
        ByteBuffer finished = pages.slice(0, pageStart);
        pages.clear();
        pageStart = 0;
        if (failure != null) {
            throw new IOException("an earlier write of the snapshot failed", failure);
        }
        pacer.awaitTurn(filePosition, finished.limit());
        try {
            file.write(finished, filePosition);
        } catch (IOException e) {
            failure = e;
            throw e;
        }
        filePosition += finished.limit();
    }
}
