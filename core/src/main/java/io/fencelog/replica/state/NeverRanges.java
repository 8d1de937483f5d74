package io.fencelog.replica.state;

import io.fencelog.api.table.Hashing;
import io.fencelog.raft.BinarySearch;

/**
 * The fenced sequences of sessions. Each session has a list of chunks, newest first, and each chunk holds ascending
 * ranges. Chunk capacities double up to a limit, so adding a range copies nothing and a lookup visits few chunks.
 *
 * <pre>
 * chunk: previousChunk (40 bits) | capacity (12 bits) | rangeCount (12 bits), then per range: first, last
 * </pre>
 */
final class NeverRanges {
    private static final int FIELD_BITS = 12;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final int MAX_CAPACITY = 2048;

    private final RowTable memory;

    NeverRanges(RowTable memory) {
        this.memory = memory;
    }

    /** Adds {@code first} through {@code last}, which follow every range of the list {@code head}; returns its new head. */
    long addRange(long head, long first, long last) {
        int capacity = 1;
        if (head != RowTable.NONE) {
            long header = memory.get(head);
            int rangeCount = getRangeCount(header);
            long newestRange = getRangeAddress(head, rangeCount - 1);
            if (memory.get(newestRange + 1) == first - 1) {
                memory.set(newestRange + 1, last);
                return head;
            }
            if (rangeCount < ((header >>> FIELD_BITS) & FIELD_MASK)) {
                appendRange(head, first, last);
                return head;
            }
            capacity = Math.min(2 * rangeCount, MAX_CAPACITY);
        }
        long chunk = memory.allocate(1 + 2 * capacity);
        memory.set(chunk, ((head << FIELD_BITS) | capacity) << FIELD_BITS);
        appendRange(chunk, first, last);
        return chunk;
    }

    boolean contains(long head, long sequence) {
        return sequence <= findFloorRangeEnd(head, sequence);
    }

    /** Returns the end of the last range that starts at or before {@code sequence}, or -1. */
    long findFloorRangeEnd(long head, long sequence) {
        long chunk = findChunk(head, sequence);
        if (chunk == RowTable.NONE) {
            return -1;
        }
        int rangeIndex = BinarySearch.findFloorIndex(
                getRangeCount(memory.get(chunk)), index -> memory.get(getRangeAddress(chunk, index)), sequence);
        return memory.get(getRangeAddress(chunk, rangeIndex) + 1);
    }

    /** Returns a hash such that those of two adjacent ranges add up to that of their union. */
    static long hashRange(long sessionHash, long first, long last) {
        return Hashing.mix(Hashing.combine(sessionHash, last)) - Hashing.mix(Hashing.combine(sessionHash, first - 1));
    }

    /** Returns the sum of {@link #hashRange} over the list {@code head}. */
    long hashRanges(long sessionHash, long head) {
        long hash = 0;
        for (long chunk = head; chunk != RowTable.NONE; chunk = getPreviousChunk(chunk)) {
            for (int index = getRangeCount(memory.get(chunk)) - 1; index >= 0; index--) {
                long range = getRangeAddress(chunk, index);
                hash += hashRange(sessionHash, memory.get(range), memory.get(range + 1));
            }
        }
        return hash;
    }

    private long getPreviousChunk(long chunk) {
        return memory.get(chunk) >>> (2 * FIELD_BITS);
    }

    /** Returns the newest chunk that starts at or before {@code sequence}, or {@link RowTable#NONE}. */
    private long findChunk(long head, long sequence) {
        long chunk = head;
        while (chunk != RowTable.NONE && memory.get(getRangeAddress(chunk, 0)) > sequence) {
            chunk = getPreviousChunk(chunk);
        }
        return chunk;
    }

    private void appendRange(long chunk, long first, long last) {
        long header = memory.get(chunk);
        long range = getRangeAddress(chunk, getRangeCount(header));
        memory.set(range, first);
        memory.set(range + 1, last);
        memory.set(chunk, header + 1);
    }

    private static int getRangeCount(long header) {
        return (int) header & FIELD_MASK;
    }

    private static long getRangeAddress(long chunk, int rangeIndex) {
        return chunk + 1 + 2L * rangeIndex;
    }
}
