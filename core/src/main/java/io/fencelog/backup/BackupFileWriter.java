package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.objects.ObjectStore;
import io.fencelog.storage.objects.ObjectWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a {@link BackupFile}. A failure discards it. */
final class BackupFileWriter {
    private final ObjectStore store;
    private final BackupFile.Kind kind;
    private final ObjectWriter object;
    private final CRC32C checksum = new CRC32C();
    private long fileBytes;

    BackupFileWriter(ObjectStore store, long instanceId, BackupFile.Kind kind) {
        this.store = store;
        this.kind = kind;
        try {
            object = store.startObject(kind.getLabel());
        } catch (IOException e) {
            throw createFailure(store, kind, e);
        }
        appendBytes(encodeHeader(instanceId));
    }

    /**
     * Writes a small file with a fixed name, unless that name exists. Returns whether the file now has {@code frames}, which
     * is also the case if the store has lost the reply to this write.
     */
    static boolean writeIfAbsent(ObjectStore store, long instanceId, BackupFile file, List<byte[]> frames) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.writeBytes(encodeHeader(instanceId));
        for (byte[] frame : frames) {
            output.writeBytes(encodeLength(frame));
            output.writeBytes(frame);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(output.toByteArray());
        output.writeBytes(encodeInt((int) BackupFile.finishChecksum(checksum, file.fields())));
        byte[] bytes = output.toByteArray();
        try (ObjectWriter object = store.startObject(file.kind().getLabel())) {
            object.appendBytes(ByteBuffer.wrap(bytes));
            if (object.publishIfAbsent(file.toString())) {
                return true;
            }
            ObjectStore.Range existing = store.readRange(file.toString(), 0, bytes.length + 1);
            return existing != null && Arrays.equals(existing.bytes(), bytes);
        } catch (IOException e) {
            throw createFailure(store, file.kind(), e);
        }
    }

    long getFileBytes() {
        return fileBytes;
    }

    void appendFrame(byte[] frame) {
        appendBytes(encodeLength(frame));
        appendBytes(frame);
    }

    BackupFile finishFile(Long... fields) {
        return finishFileAs(kind, fields);
    }

    /** The name covers the contents, so a write that replaces a file changes nothing. */
    BackupFile finishFileAs(BackupFile.Kind finalKind, Long... fields) {
        BackupFile finished = new BackupFile(
                finalKind, List.of(fields), fileBytes, BackupFile.finishChecksum(checksum, List.of(fields)));
        try (object) {
            object.publish(finished.toString());
        } catch (IOException e) {
            throw createFailure(store, kind, e);
        }
        return finished;
    }

    /** Has no effect on a finished file. */
    void discardPartialFile() {
        try {
            object.close();
        } catch (IOException e) {
            throw createFailure(store, kind, e);
        }
    }

    private void appendBytes(byte[] bytes) {
        try {
            object.appendBytes(ByteBuffer.wrap(bytes));
        } catch (IOException e) {
            try {
                object.close();
            } catch (IOException closeFailure) {
                e.addSuppressed(closeFailure);
            }
            throw createFailure(store, kind, e);
        }
        fileBytes += bytes.length;
        checksum.update(bytes);
    }

    private static byte[] encodeHeader(long instanceId) {
        byte[] header = new byte[BackupFile.HEADER_BYTES];
        LittleEndian.wrap(header)
                .putInt(BackupFile.MAGIC)
                .putInt(BackupFile.FORMAT_VERSION)
                .putLong(instanceId);
        return header;
    }

    private static byte[] encodeLength(byte[] frame) {
        Limits.checkRange("frame length", frame.length, 1, BackupFile.MAX_FRAME_BYTES);
        return encodeInt(frame.length);
    }

    private static byte[] encodeInt(int value) {
        byte[] bytes = new byte[Integer.BYTES];
        LittleEndian.putInt(bytes, 0, value);
        return bytes;
    }

    private static BackupException createFailure(ObjectStore store, BackupFile.Kind kind, IOException cause) {
        return new BackupException(
                "cannot write a file of kind=%s in backupDirectory=%s: %s".formatted(kind.getLabel(), store, cause),
                cause);
    }
}
