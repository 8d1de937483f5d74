package io.fencelog.backup;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the frames of a {@link BackupFile}, one at a time. */
final class BackupFileReader {
    /** The bytes of one request. A tail file fits, so its deletion cannot interrupt a read. */
    static final int RANGE_BYTES = 8 << 20;

    private final ObjectStore store;
    private final BackupFile file;
    private final long objectBytes;
    private final long contentBytes;
    private final CRC32C checksum = new CRC32C();
    private final boolean readsWholeFile;
    private final int rangeBytes;
    private ByteBuffer buffer;
    private long position;
    private long verifiedChecksum;

    private BackupFileReader(
            ObjectStore store, BackupFile file, long position, int rangeBytes, ObjectStore.Range firstRange) {
        this.position = position;
        this.rangeBytes = rangeBytes;
        readsWholeFile = position == 0;
        this.store = store;
        this.file = file;
        objectBytes = firstRange.objectBytes();
        contentBytes = objectBytes - (file.hasFixedName() ? Integer.BYTES : 0);
        buffer = ByteBuffer.wrap(firstRange.bytes());
    }

    /** Reads {@code rangeBytes} at a time. Returns null if the file is missing. */
    static @Nullable BackupFileReader open(ObjectStore store, BackupFile file, int rangeBytes) throws IOException {
        return openAt(store, file, 0, rangeBytes);
    }

    /** {@code position} is 0 or the start of a frame. In the latter case, neither the header nor the file's checksum is checked. */
    static @Nullable BackupFileReader openAt(ObjectStore store, BackupFile file, long position, int rangeBytes)
            throws IOException {
        ObjectStore.Range firstRange = store.readRange(file.toString(), position, rangeBytes);
        return firstRange == null ? null : new BackupFileReader(store, file, position, rangeBytes, firstRange);
    }

    long getPosition() {
        return position;
    }

    BackupFile getFile() {
        return file;
    }

    /** Requires that the last frame was read. */
    long getChecksum() {
        return verifiedChecksum;
    }

    /** Checks the size and the header. Precedes {@link #readFrame}. */
    void checkHeader(long expectedInstanceId) throws IOException {
        if (!file.hasFixedName() && objectBytes != file.fileBytes()) {
            throw new DamagedFileException("it has %d bytes, expected %d".formatted(objectBytes, file.fileBytes()));
        }
        ByteBuffer header = LittleEndian.wrap(readContent(BackupFile.HEADER_BYTES));
        if (header.getInt() != BackupFile.MAGIC) {
            throw new DamagedFileException("it lacks the header of a backup file");
        }
        int formatVersion = header.getInt();
        if (formatVersion < 1 || formatVersion > BackupFile.FORMAT_VERSION) {
            throw new DamagedFileException("it has formatVersion=%d, and this release reads 1..%d"
                    .formatted(formatVersion, BackupFile.FORMAT_VERSION));
        }
        long instanceId = header.getLong();
        if (instanceId != expectedInstanceId) {
            throw new DamagedFileException("it is from another cluster: instanceId=%016x, expected %016x"
                    .formatted(instanceId, expectedInstanceId));
        }
        checkChecksumAtEnd();
    }

    boolean hasFrame() {
        return position < contentBytes;
    }

    /** Returns the last frame only if the checksum of the whole file matches. */
    byte[] readFrame() throws IOException {
        int length = LittleEndian.getInt(readContent(Integer.BYTES), 0);
        if (length <= 0 || length > Math.min(BackupFile.MAX_FRAME_BYTES, contentBytes - position)) {
            throw new DamagedFileException(
                    "the frame at position=%d has the invalid length=%d".formatted(position, length));
        }
        byte[] frame = readContent(length);
        checkChecksumAtEnd();
        return frame;
    }

    private void checkChecksumAtEnd() throws IOException {
        if (hasFrame() || !readsWholeFile) {
            return;
        }
        verifiedChecksum = BackupFile.finishChecksum(checksum, file.fields());
        long expectedChecksum = file.hasFixedName()
                ? Integer.toUnsignedLong(LittleEndian.getInt(readBytes(Integer.BYTES), 0))
                : file.checksum();
        if (verifiedChecksum != expectedChecksum) {
            throw new DamagedFileException(
                    "its checksum does not match its " + (file.hasFixedName() ? "last bytes" : "name"));
        }
    }

    private byte[] readContent(int length) throws IOException {
        byte[] bytes = readBytes(length);
        checksum.update(bytes);
        return bytes;
    }

    private byte[] readBytes(int length) throws IOException {
        if (position + length > objectBytes) {
            throw new DamagedFileException("it ends at position=" + objectBytes);
        }
        byte[] bytes = new byte[length];
        for (int filledBytes = 0; filledBytes < length; ) {
            if (!buffer.hasRemaining()) {
                buffer = ByteBuffer.wrap(readNextRange());
            }
            int copiedBytes = Math.min(length - filledBytes, buffer.remaining());
            buffer.get(bytes, filledBytes, copiedBytes);
            filledBytes += copiedBytes;
            position += copiedBytes;
        }
        return bytes;
    }

    private byte[] readNextRange() throws IOException {
        ObjectStore.Range range = store.readRange(file.toString(), position, rangeBytes);
        if (range == null || range.bytes().length == 0) {
            throw new DamagedFileException("it was deleted or truncated during the read at position=" + position);
        }
        return range.bytes();
    }
}
