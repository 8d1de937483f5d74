package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Writes a {@link BackupFile} under a temporary name, sequentially, through one descriptor and with one fsync. A mounted bucket
 * cannot reopen an object for appending, and uploads all of it at each fsync.
 */
final class BackupFileWriter {
    static final String PARTIAL_PREFIX = "partial_";

    private final Disk disk;
    private final BackupFile.Kind kind;
    private final String partialName;
    private final DiskFile file;
    private final CRC32C checksum = new CRC32C();
    private long fileBytes;
    private boolean isFinished;

    /** Requires that no partial file of this {@code kind} and {@code shard} exists. */
    BackupFileWriter(Disk disk, long instanceId, BackupFile.Kind kind, int shard) {
        this.disk = disk;
        this.kind = kind;
        partialName = PARTIAL_PREFIX + kind.getPrefix() + shard;
        try {
            file = disk.open(partialName, Disk.Mode.WRITE);
        } catch (IOException e) {
            throw createFailure(e);
        }
        appendBytes(LittleEndian.wrap(new byte[BackupFile.HEADER_BYTES])
                .putInt(BackupFile.MAGIC)
                .putInt(BackupFile.FORMAT_VERSION)
                .putLong(instanceId)
                .flip());
    }

    long getFileBytes() {
        return fileBytes;
    }

    void appendFrame(byte[] frame) {
        Limits.checkRange("frame length", frame.length, 1, BackupFile.MAX_FRAME_BYTES);
        appendBytes(LittleEndian.wrap(new byte[Integer.BYTES]).putInt(0, frame.length), ByteBuffer.wrap(frame));
    }

    /** The fsync precedes the rename, and the rename is durable before any later one, so a crash leaves a prefix of the files. */
    BackupFile finishFile(Long... fields) {
        BackupFile finished =
                new BackupFile(kind, List.of(fields), fileBytes, BackupFile.finishChecksum(checksum, List.of(fields)));
        try {
            file.sync();
            file.close();
            disk.rename(partialName, finished.toString());
            disk.syncDirectory();
        } catch (IOException e) {
            throw closeAfterFailure(e);
        }
        isFinished = true;
        return finished;
    }

    /** Closes and deletes the file, unless it is finished. */
    void discardPartialFile() {
        if (!isFinished) {
            try {
                file.close();
                disk.delete(partialName);
            } catch (IOException e) {
                throw createFailure(e);
            }
        }
    }

    private void appendBytes(ByteBuffer... buffers) {
        try {
            for (ByteBuffer buffer : buffers) {
                file.write(buffer.duplicate(), fileBytes);
                fileBytes += buffer.remaining();
                checksum.update(buffer);
            }
        } catch (IOException e) {
            throw closeAfterFailure(e);
        }
    }

    private BackupException closeAfterFailure(IOException cause) {
        try {
            file.close();
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
        return createFailure(cause);
    }

    private BackupException createFailure(IOException cause) {
        return new BackupException(
                "cannot write file=%s in backupDirectory=%s: %s".formatted(partialName, disk, cause), cause);
    }
}
