package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.raft.BinarySearch;
import io.fencelog.storage.file.FileName;
import java.util.List;
import java.util.function.IntFunction;

/** Consecutive entries from {@code firstIndex} through {@code lastIndex}; {@code endOffset} is exclusive. */
public record Extent(long firstIndex, long lastIndex, long firstOffset, long endOffset) {
    static Extent of(AppliedEntry applied) {
        return new Extent(
                applied.entry().index(), applied.entry().index(), applied.firstOffset(), applied.getEndOffset());
    }

    public static Extent ofSegment(FileName name) {
        List<Long> fields = name.fields();
        return new Extent(fields.get(3), fields.get(4), fields.get(5), fields.get(6));
    }

    Extent extendThrough(Extent last) {
        return new Extent(firstIndex, last.lastIndex, firstOffset, last.endOffset);
    }

    /** Returns whether these entries end before {@code index} or before {@code offset}. */
    boolean isBefore(long index, long offset) {
        return lastIndex < index || endOffset < offset;
    }

    /** Returns the first of {@code count} ordered extents that is not before {@code index} or {@code offset}. */
    static int findFirst(int count, IntFunction<Extent> extents, long index, long offset) {
        return BinarySearch.findFirstIndex(
                count, position -> !extents.apply(position).isBefore(index, offset));
    }

    double getShareBefore(long offset) {
        return (double) (offset - firstOffset) / Math.max(1, endOffset - firstOffset);
    }
}
