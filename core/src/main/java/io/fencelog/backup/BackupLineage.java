package io.fencelog.backup;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.file.DamagedFileException;

/**
 * The second frame of a manifest file, from format version 4 on: int64 sameGenerationsSince, int64 writerId (little-endian).
 *
 * @param sameGenerationsSince a backup from which on no shard has changed its generation, so that readers can skip the later ones
 * @param writerId random, so that a writer can tell its own manifest from another's with the same cut
 */
record BackupLineage(long sameGenerationsSince, long writerId) {
    private static final int BYTES = 2 * Long.BYTES;

    static BackupLineage decode(byte[] bytes, long number) throws DamagedFileException {
        long since = bytes.length == BYTES ? LittleEndian.getLong(bytes, 0) : 0;
        if (since < 1 || since > number) {
            throw new DamagedFileException("the manifest has the invalid sameGenerationsSince=" + since);
        }
        return new BackupLineage(since, LittleEndian.getLong(bytes, Long.BYTES));
    }

    byte[] encode() {
        byte[] bytes = new byte[BYTES];
        LittleEndian.wrap(bytes).putLong(sameGenerationsSince).putLong(writerId);
        return bytes;
    }
}
