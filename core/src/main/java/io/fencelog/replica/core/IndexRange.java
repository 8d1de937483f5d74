package io.fencelog.replica.core;

/** The log indexes from {@code firstIndex} through {@code lastIndex}. */
public record IndexRange(long firstIndex, long lastIndex) {
    public static final IndexRange EMPTY = new IndexRange(Long.MAX_VALUE, 0);

    public boolean isEmpty() {
        return firstIndex > lastIndex;
    }

    public boolean containsRange(IndexRange other) {
        return firstIndex <= other.firstIndex && other.lastIndex <= lastIndex;
    }

    /** Returns the smallest range that contains this one and {@code index}. */
    public IndexRange extendTo(long index) {
        return new IndexRange(Math.min(firstIndex, index), Math.max(lastIndex, index));
    }
}
