package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.WritePacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes a file of {@link RunPages} in any number of tasks. It is a draft until it is durable. Snapshot writer only. */
final class PageFileWriter {
    final FileName draftName;

    private final StorageContext context;
    private final DiskFile file;
    private int pageCount;
    private WritePacer.@Nullable Job pacerJob;

    PageFileWriter(StorageContext context, ReplicaId replica) throws IOException {
        this.context = context;
        draftName = replica.getFileName(
                FileName.Kind.KEYDRAFT, context.fileIds.allocateStoredId(FileIds.Creator.SNAPSHOT_WRITER));
        file = context.openFiles.openFile(draftName, Disk.Mode.WRITE_DIRECT);
    }

    void paceWrites(WritePacer.Job job) {
        pacerJob = job;
    }

    /** Appends {@code contents} up to its limit, starting with a new page. */
    void addPages(ByteBuffer contents) throws IOException {
        for (int index = 0; index < contents.limit(); index += RunPages.CONTENT_BYTES) {
            if (!context.snapshotBuffer.hasRemaining()) {
                writeBuffer();
            }
            RunPages.putPage(
                    context.snapshotBuffer,
                    draftName.getFileId(),
                    pageCount++,
                    contents.slice(index, Math.min(RunPages.CONTENT_BYTES, contents.limit() - index)));
        }
    }

    /** Ends every task, because the next one may use the buffer for another file. */
    void writeBuffer() throws IOException {
        ByteBuffer buffer = context.snapshotBuffer.flip();
        if (buffer.hasRemaining()) {
            long position = (long) pageCount * Disk.PAGE_BYTES - buffer.remaining();
            if (pacerJob != null) {
                pacerJob.awaitTurn(position, buffer.remaining());
            }
            file.write(buffer, position);
        }
        buffer.clear();
    }

    /** Makes the file durable under {@code name}, which has the file ID of the draft. */
    void finishFile(FileName name) throws IOException {
        writeBuffer();
        file.sync();
        context.disk.rename(draftName.toString(), name.toString());
        context.disk.syncDirectory();
        context.openFiles.closeFile(file);
    }

    void deleteDraft() throws IOException {
        context.openFiles.closeFile(file);
        context.disk.delete(draftName.toString());
    }
}
