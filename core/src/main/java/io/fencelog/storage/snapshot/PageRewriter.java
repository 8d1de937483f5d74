package io.fencelog.storage.snapshot;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileHeader;
import java.nio.ByteBuffer;

/** Verifies the pages of one snapshot file in order, and turns them into those of a file with another {@link FileHeader}. */
public final class PageRewriter {
    private final FileHeader header;
    private long position;
    private int previousChecksum;

    public PageRewriter(FileHeader header) {
        this.header = header;
    }

    /** Returns the size of the pages so far. */
    public long getPosition() {
        return position;
    }

    /** Changes the next {@code bytes} of the file in place. */
    public void rewritePages(byte[] bytes) throws DamagedFileException {
        if (bytes.length % Disk.PAGE_BYTES != 0) {
            throw new DamagedFileException("the snapshot has an incomplete page after position=" + position);
        }
        ByteBuffer pages = LittleEndian.wrap(bytes);
        for (int start = 0; start < bytes.length; start += Disk.PAGE_BYTES) {
            int checksumIndex = start + SnapshotPages.CHECKSUM_FIELD;
            if (pages.getInt(checksumIndex) != FileBytes.computeChecksum(pages, start, checksumIndex)) {
                throw new DamagedFileException("the snapshot has a wrong checksum at position=" + position);
            }
            if (position == 0) {
                pages.put(0, header.encode());
            }
            previousChecksum = SnapshotPages.finishPage(
                    pages, start, pages.getInt(start + SnapshotPages.LENGTH_FIELD), previousChecksum);
            position += Disk.PAGE_BYTES;
        }
    }
}
