package io.fencelog.storage.file;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;

/** Checksums, and reads that report missing bytes as damage. Thread-safe. */
public final class FileBytes {
    private static final int COPY_BYTES = 256 << 10;

    private FileBytes() {}

    /** Returns the CRC32C of {@code buffer} from {@code fromIndex} up to {@code endIndex}. */
    public static int computeChecksum(ByteBuffer buffer, int fromIndex, int endIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(fromIndex, endIndex - fromIndex));
        return (int) checksum.getValue();
    }

    /** Opens a file for reading. Other errors than a missing file, such as the descriptor limit, are not damage. */
    public static DiskFile openExisting(FileSource disk, FileName name) throws IOException {
        try {
            return disk.openForReading(name.toString());
        } catch (NoSuchFileException e) {
            throw new DamagedFileException("the file is missing", e);
        }
    }

    /** Returns exactly {@code length} bytes in a new little-endian heap buffer. */
    public static ByteBuffer readExactly(DiskFile file, long position, int length) throws IOException {
        if (position < 0 || length < 0) {
            throw new DamagedFileException("invalid range: position=" + position + ", length=" + length);
        }
        return fillBuffer(file, position, LittleEndian.wrap(new byte[length]));
    }

    /** Writes the bytes of {@code source} from {@code fromPosition} on to the start of {@code target}, and fsyncs them. */
    public static void copyBytes(DiskFile source, long fromPosition, DiskFile target) throws IOException {
        for (long position = fromPosition; position < source.getSize(); position += COPY_BYTES) {
            target.write(
                    readExactly(source, position, (int) Math.min(COPY_BYTES, source.getSize() - position)),
                    position - fromPosition);
        }
        target.sync();
    }

    /** Fills {@code buffer} up to its limit, and returns it flipped. */
    public static ByteBuffer fillBuffer(DiskFile file, long position, ByteBuffer buffer) throws IOException {
        int length = buffer.remaining();
        try {
            file.read(buffer, position);
        } catch (ClosedChannelException e) {
            throw e; // An interrupt or a shutdown says nothing about the stored bytes.
        } catch (IOException e) {
            throw new DamagedFileException("cannot read length=" + length + " at position=" + position, e);
        }
        if (buffer.hasRemaining()) {
            throw new DamagedFileException("the file ends before position=" + (position + length));
        }
        return buffer.flip();
    }
}
