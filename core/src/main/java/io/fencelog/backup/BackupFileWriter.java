package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a {@link BackupFile} under a temporary name. It keeps no descriptor between calls, so it needs no closing. */
final class BackupFileWriter {
    static final String PARTIAL_PREFIX = "partial_";

    /** Bounds the burst of one fsync, which would delay the commits of a node on the same disk. */
    private static final int MAX_UNSYNCED_BYTES = 1 << 20;

    private final Disk disk;
    private final BackupFile.Kind kind;
    private final String partialName;
    private final CRC32C checksum = new CRC32C();
    private long fileBytes;
    private long syncedBytes;

    /** At most one file of a {@code kind} is written for a {@code shard} at a time. */
    BackupFileWriter(Disk disk, long instanceId, BackupFile.Kind kind, int shard) {
        this.disk = disk;
        this.kind = kind;
        partialName = PARTIAL_PREFIX + kind.getPrefix() + shard;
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
        try (DiskFile file = disk.open(partialName, Disk.Mode.WRITE)) {
            file.truncate(fileBytes);
            file.sync();
            disk.rename(partialName, finished.toString());
            disk.syncDirectory();
        } catch (IOException e) {
            throw createFailure(e);
        }
        return finished;
    }

    private void appendBytes(ByteBuffer... buffers) {
        try (DiskFile file = disk.open(partialName, Disk.Mode.WRITE)) {
            for (ByteBuffer buffer : buffers) {
                file.write(buffer.duplicate(), fileBytes);
                fileBytes += buffer.remaining();
                checksum.update(buffer);
            }
            if (fileBytes - syncedBytes >= MAX_UNSYNCED_BYTES) {
                file.sync();
                syncedBytes = fileBytes;
            }
        } catch (IOException e) {
            throw createFailure(e);
        }
    }

    private BackupException createFailure(IOException cause) {
        return new BackupException(
                "cannot write file=%s in backupDirectory=%s: %s".formatted(partialName, disk, cause), cause);
    }
}
