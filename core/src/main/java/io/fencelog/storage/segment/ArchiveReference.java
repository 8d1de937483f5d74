package io.fencelog.storage.segment;

import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.FileBytes;
import java.nio.ByteBuffer;

/**
 * Stands for an entry's data in a block.
 *
 * <pre>
 * int64 archiveId, int32 position, int32 length, int32 CRC32C of the data          (little-endian)
 * </pre>
 */
record ArchiveReference(long archiveId, int position, int length, int checksum) {
    static final int BYTES = 20;

    static ArchiveReference of(ArchivedEntry entry) {
        return new ArchiveReference(
                entry.archiveId(), entry.position(), entry.data().length, computeChecksum(entry.data()));
    }

    static ArchiveReference decode(ByteBuffer input) {
        return new ArchiveReference(input.getLong(), input.getInt(), input.getInt(), input.getInt());
    }

    void encode(ByteBuffer output) {
        output.putLong(archiveId).putInt(position).putInt(length).putInt(checksum);
    }

    boolean matchesData(byte[] data) {
        return computeChecksum(data) == checksum;
    }

    private static int computeChecksum(byte[] data) {
        return FileBytes.computeChecksum(ByteBuffer.wrap(data), 0, data.length);
    }
}
