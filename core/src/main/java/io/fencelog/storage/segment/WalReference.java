package io.fencelog.storage.segment;

import io.fencelog.storage.file.FileBytes;
import java.nio.ByteBuffer;

/**
 * Stands for an entry's data in a block that a release before 1e01aa45 wrote.
 *
 * <pre>
 * int64 fileId, int32 position, int32 length, int32 CRC32C of the data          (little-endian)
 * </pre>
 */
record WalReference(long fileId, int position, int length, int checksum) {
    static final int BYTES = 20;

    static WalReference decode(ByteBuffer input) {
        return new WalReference(input.getLong(), input.getInt(), input.getInt(), input.getInt());
    }

    boolean matchesData(byte[] data) {
        return FileBytes.computeChecksum(ByteBuffer.wrap(data), 0, data.length) == checksum;
    }
}
