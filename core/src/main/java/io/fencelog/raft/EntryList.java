package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * The consecutive entries after {@link #getBaseIndex}, in {@link EntryChunk}s, so that the collector marks no object per
 * entry. Each list has its own chunks, so a stalled shard retains no other shard's memory. See journal/bundles.md.
 */
public final class EntryList {
    private static final int MAX_FREE_BYTES = 64 << 10;

    /** A new chunk adds at most this fraction of free space, so that a short list stays small. */
    private static final int GROWTH_DIVISOR = 8;

    /** {@link RaftLog#ENTRY_OVERHEAD_BYTES} already covers this much unused space in a chunk of small entries. */
    private static final int UNCOUNTED_FREE_BYTES = 512;

    /** Invariant: each holds at least one entry of this list, and ends where the next begins. */
    private final List<EntryChunk> chunks = new ArrayList<>();

    private long baseIndex;
    private long lastIndex;
    private long basePosition;
    private long lastPosition;

    /** Removes all entries, and continues after {@code index}. */
    public void reset(long index) {
        chunks.clear();
        baseIndex = index;
        lastIndex = index;
        basePosition = lastPosition;
    }

    /** Copies {@code entry}, which must follow the last one, and returns the chunk that now ends with it. */
    public EntryChunk append(LogEntry entry) {
        if (chunks.isEmpty() || !getLastChunk().tryAppend(entry)) {
            // The space that was too small for the entry counts as part of it, so that budgets cover that space.
            int unusedBytes = chunks.isEmpty() ? 0 : Math.min(getLastChunk().getFreeBytes(), entry.length());
            lastPosition += Math.max(0, unusedBytes - UNCOUNTED_FREE_BYTES);
            int freeBytes = (int) Math.min(MAX_FREE_BYTES, (lastPosition - basePosition) / GROWTH_DIVISOR);
            chunks.add(new EntryChunk(entry, freeBytes < entry.length() ? 0 : freeBytes, lastPosition));
        }
        lastIndex++;
        lastPosition += entry.length();
        return getLastChunk();
    }

    public void removeThrough(long index) {
        basePosition = getEndPosition(index);
        baseIndex = index;
        while (!chunks.isEmpty()
                && index >= (chunks.size() == 1 ? lastIndex : chunks.get(1).getFirstIndex() - 1)) {
            chunks.remove(0);
        }
    }

    void removeAfter(long index) {
        lastPosition = getEndPosition(index);
        lastIndex = index;
        while (!chunks.isEmpty() && (index == baseIndex || getLastChunk().getFirstIndex() > index)) {
            chunks.remove(chunks.size() - 1);
        }
    }

    public LogEntry getSlice(long index) {
        return findChunk(index).getSlice(index);
    }

    long getTerm(long index) {
        return findChunk(index).term;
    }

    /** Returns the size of the entries after {@code fromIndex} through {@code toIndex}. */
    public long getBytesBetween(long fromIndex, long toIndex) {
        return getEndPosition(toIndex) - getEndPosition(fromIndex);
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    private long getEndPosition(long index) {
        if (index == lastIndex || index == baseIndex) {
            return index == lastIndex ? lastPosition : basePosition;
        }
        EntryChunk chunk = findChunk(index);
        return chunk.startPosition + chunk.getEndOffset(index);
    }

    private EntryChunk getLastChunk() {
        return chunks.get(chunks.size() - 1);
    }

    /** Replication reads the last chunk and eviction the first, so neither searches. */
    private EntryChunk findChunk(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new InvariantViolationError(
                    "index=%d is outside baseIndex=%d to lastIndex=%d".formatted(index, baseIndex, lastIndex));
        }
        if (index >= getLastChunk().getFirstIndex()) {
            return getLastChunk();
        }
        return chunks.get(
                index < chunks.get(1).getFirstIndex()
                        ? 0
                        : BinarySearch.findFloorIndex(
                                chunks.size(), position -> chunks.get(position).getFirstIndex(), index));
    }
}
