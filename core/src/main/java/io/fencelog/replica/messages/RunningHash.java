package io.fencelog.replica.messages;

import io.fencelog.api.table.Hashing;
import java.util.zip.CRC32C;

/** The hash of all messages of a shard pair through some pair number. Logs store it, so it must never change. */
final class RunningHash {
    /** Stands for a hash that cannot be computed, and matches any other. */
    static final long UNKNOWN = 0;

    private RunningHash() {}

    /** Returns the hash after the encoded record from {@code startIndex} to {@code endIndex}. */
    static long extend(long hash, byte[] array, int startIndex, int endIndex, CRC32C checksum) {
        checksum.reset();
        checksum.update(array, startIndex, endIndex - startIndex);
        return Hashing.combine(hash, checksum.getValue());
    }
}
