package io.fencelog.storage.wal;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Creates WAL files step by step. Every page is written, because an fsync after the first write to a page would also
 * wait for the file system's journal. One thread at a time calls it.
 */
final class WalAllocator {
    private final StorageContext context;
    private final int fileBytes;
    private final ByteBuffer zeros;
    private final FileIds.Creator creator;
    private long fileId;
    private int position;

    WalAllocator(StorageContext context, int fileBytes, FileIds.Creator creator) {
        this.creator = creator;
        this.context = context;
        this.fileBytes = fileBytes;
        zeros = context.disk.allocateBuffer(context.options.ioBytes());
    }

    /**
     * Writes the next zeros, and returns the file if it is now complete and durable.
     *
     * @throws DiskFullException if space ran out; the call may be repeated
     */
    Optional<WalFile> extendFile() throws IOException {
        if (fileId == 0) {
            fileId = context.fileIds.allocateStoredId(creator);
        }
        String temporaryName = FileName.of(FileName.Kind.ALLOCATING, fileId).toString();
        try (DiskFile file = context.disk.open(temporaryName, Disk.Mode.WRITE_DIRECT)) {
            file.write(zeros.clear().limit(Math.min(zeros.capacity(), fileBytes - position)), position);
            position += zeros.limit();
            if (position < fileBytes) {
                return Optional.empty();
            }
            file.sync();
        }
        FileName name = FileName.of(FileName.Kind.WAL, fileId);
        context.disk.rename(temporaryName, name.toString());
        context.disk.syncDirectory();
        fileId = 0;
        position = 0;
        return Optional.of(WalFile.open(context, name));
    }
}
