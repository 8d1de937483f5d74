package io.fencelog.protocol;

import java.util.List;

/**
 * A position in the transfer of a shard's idempotency keys. A key's ordinal is the number of keys that the shard settled
 * before it.
 *
 * @param after the keys up to this one, of those from {@code fromOrdinal} up to {@code endOrdinal}, have been transferred
 */
public record KeyCursor(long fromOrdinal, long endOrdinal, KeyId after) {
    /** Returns whether each ordinal of this range is in one of {@code disjointRanges}. */
    public boolean isCoveredBy(List<KeyCursor> disjointRanges) {
        return disjointRanges.stream()
                        .mapToLong(range -> Math.max(
                                0, Math.min(endOrdinal, range.endOrdinal) - Math.max(fromOrdinal, range.fromOrdinal)))
                        .sum()
                == endOrdinal - fromOrdinal;
    }
}
