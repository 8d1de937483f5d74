package io.fencelog.storage.segment;

import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.storage.file.FileName;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the data to which blocks refer. It keeps the latest WAL file open. */
final class ReferenceReader implements Closeable {
    private final FileSource disk;
    private final ChunkPrefetcher prefetcher;
    private @Nullable DiskFile openFile;
    private long openFileId;

    ReferenceReader(FileSource disk, ChunkPrefetcher prefetcher) {
        this.disk = disk;
        this.prefetcher = prefetcher;
    }

    @SuppressWarnings("ByteBufferBackingArray") // readExactly wraps a whole array.
    byte[] readData(WalReference reference, boolean isScan) throws IOException {
        try {
            DiskFile walFile = openWalFile(reference.fileId());
            if (isScan) {
                prefetcher.prefetchChunk(walFile, reference);
            }
            byte[] data = FileBytes.readExactly(walFile, reference.position(), reference.length())
                    .array();
            if (!reference.matchesData(data)) {
                throw new DamagedFileException(
                        "the entry at position=" + reference.position() + " has a wrong checksum");
            }
            return data;
        } catch (DamagedFileException e) {
            throw new DamagedFileException(
                    FileName.of(FileName.Kind.WAL, reference.fileId()) + ": " + e.getMessage(), e);
        }
    }

    private DiskFile openWalFile(long fileId) throws IOException {
        if (openFile == null || fileId != openFileId) {
            close();
            try {
                openFile = disk.openForReading(
                        FileName.of(FileName.Kind.WAL, fileId).toString());
            } catch (NoSuchFileException e) {
                openFile = FileBytes.openExisting(disk, FileName.of(FileName.Kind.ARCHIVE, fileId));
            }
            openFileId = fileId;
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
