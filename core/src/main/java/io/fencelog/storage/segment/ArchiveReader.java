package io.fencelog.storage.segment;

import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the data to which blocks refer. It keeps the latest archive open. */
final class ArchiveReader implements Closeable {
    private final FileSource disk;
    private final ArchivePrefetcher prefetcher;
    private @Nullable DiskFile openFile;
    private long openArchiveId;

    ArchiveReader(FileSource disk, ArchivePrefetcher prefetcher) {
        this.disk = disk;
        this.prefetcher = prefetcher;
    }

    @SuppressWarnings("ByteBufferBackingArray") // readExactly wraps a whole array.
    byte[] readData(ArchiveReference reference, boolean isScan) throws IOException {
        try {
            DiskFile archive = openArchive(reference.archiveId());
            if (isScan) {
                prefetcher.prefetchChunk(archive, reference);
            }
            byte[] data = FileBytes.readExactly(archive, reference.position(), reference.length())
                    .array();
            if (!reference.matchesData(data)) {
                throw new DamagedFileException(
                        "the entry at position=" + reference.position() + " has a wrong checksum");
            }
            return data;
        } catch (DamagedFileException e) {
            throw new DamagedFileException(FileName.ofArchive(reference.archiveId()) + ": " + e.getMessage(), e);
        }
    }

    private DiskFile openArchive(long archiveId) throws IOException {
        if (openFile == null || archiveId != openArchiveId) {
            close();
            openFile = FileBytes.openExisting(disk, FileName.ofArchive(archiveId));
            openArchiveId = archiveId;
        }
        return openFile;
    }

    @Override
    public void close() throws IOException {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }
}
