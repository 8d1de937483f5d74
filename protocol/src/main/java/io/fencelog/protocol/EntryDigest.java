package io.fencelog.protocol;

import java.util.zip.CRC32C;

/**
 * Identifies the entry at one index. The term alone does not: a shard that has lost history can use a term twice.
 *
 * @param checksum the CRC32C of the entry's data, or {@link #NO_CHECKSUM}
 */
public record EntryDigest(long term, int checksum) {
    public static final int NO_CHECKSUM = 0;

    /** The entry is not at hand, as after a trim. */
    public static final EntryDigest UNKNOWN = new EntryDigest(-1, NO_CHECKSUM);

    /** The log ends before the index. */
    public static final EntryDigest ABSENT = new EntryDigest(-2, NO_CHECKSUM);

    public static EntryDigest of(LogEntry entry) {
        CRC32C crc = new CRC32C();
        crc.update(entry.array(), entry.offset(), entry.length());
        int checksum = (int) crc.getValue();
        return new EntryDigest(entry.term(), checksum == NO_CHECKSUM ? 1 : checksum);
    }

    public boolean isKnown() {
        return !equals(UNKNOWN);
    }

    /** Returns whether the terms are equal, and the checksums too if both digests have one. */
    public boolean matches(EntryDigest other) {
        return term == other.term
                && (checksum == other.checksum || checksum == NO_CHECKSUM || other.checksum == NO_CHECKSUM);
    }
}
