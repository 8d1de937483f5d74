package io.fencelog.replica.state;

import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A fixed number of {@link RecordRun}s in offset order, in primitive arrays, with a chained hash index by sequence. */
final class RunBlock {
    private static final int CAPACITY = 2048;

    private static final int GROUP_HASH = 0;
    private static final int FIRST_SEQUENCE = 1;
    private static final int FIRST_OFFSET = 2;

    /** The batch index in the high half, and the result index in the low half. */
    private static final int INDEXES = 3;

    private static final int COLUMN_COUNT = 4;

    private final @Nullable AppliedEntry[] entries = new AppliedEntry[CAPACITY];
    private final long[] columns = new long[CAPACITY * COLUMN_COUNT];

    /** A bit for each sequence of its group that a run holds. Walking a chain reads the larger columns only on a match. */
    private final char[] sequenceMasks = new char[CAPACITY];

    // Chains run from newest to oldest. A link is a position plus one, and 0 ends the chain.
    private final char[] bucketHeads = new char[CAPACITY];
    private final char[] links = new char[CAPACITY];

    /** Runs below this position are evicted. */
    private int startPosition;

    private int endPosition;

    boolean isFull() {
        return endPosition == CAPACITY;
    }

    void addRun(long sessionHash, RecordRun run) {
        long groupHash = hashGroup(sessionHash, run.firstSequence());
        int row = endPosition * COLUMN_COUNT;
        columns[row + GROUP_HASH] = groupHash;
        columns[row + FIRST_SEQUENCE] = run.firstSequence();
        columns[row + FIRST_OFFSET] = run.firstOffset();
        columns[row + INDEXES] = ((long) run.batchIndex() << Integer.SIZE) | run.resultIndex();
        entries[endPosition] = run.entry();
        sequenceMasks[endPosition] = getSequenceMask(run.firstSequence(), run.recordCount());
        links[endPosition] = bucketHeads[getBucket(groupHash)];
        bucketHeads[getBucket(groupHash)] = (char) ++endPosition;
    }

    /** Releases the entries through {@code index}; returns whether this block is full of evicted runs. */
    boolean evictThrough(long index) {
        while (startPosition < endPosition && getEntry(startPosition).entry().index() <= index) {
            entries[startPosition++] = null;
        }
        return startPosition == CAPACITY;
    }

    /** Returns a run with {@code sequence} whose session has {@code sessionHash}; the caller compares the session. */
    @Nullable
    RecordRun findRun(long sessionHash, long sequence) {
        long groupHash = hashGroup(sessionHash, sequence);
        char sequenceMask = getSequenceMask(sequence, 1);
        for (int position = bucketHeads[getBucket(groupHash)] - 1;
                position >= startPosition;
                position = links[position] - 1) {
            int row = position * COLUMN_COUNT;
            if ((sequenceMasks[position] & sequenceMask) != 0 && columns[row + GROUP_HASH] == groupHash) {
                long indexes = columns[row + INDEXES];
                return new RecordRun(
                        getEntry(position),
                        (int) (indexes >>> Integer.SIZE),
                        (int) indexes,
                        columns[row + FIRST_SEQUENCE],
                        getFirstOffset(position),
                        Integer.bitCount(sequenceMasks[position]));
            }
        }
        return null;
    }

    /** Returns the offset of the first run that was added, even if it is evicted. */
    long getBaseOffset() {
        return getFirstOffset(0);
    }

    /** Returns the entry of each run from the last that starts at or before {@code offset}; null for an evicted run. */
    List<@Nullable AppliedEntry> getEntriesFrom(long offset) {
        return Arrays.<@Nullable AppliedEntry>asList(entries)
                .subList(FloorSearch.findIndex(endPosition, this::getFirstOffset, offset), endPosition);
    }

    private long getFirstOffset(int position) {
        return columns[position * COLUMN_COUNT + FIRST_OFFSET];
    }

    private AppliedEntry getEntry(int position) {
        return Objects.requireNonNull(entries[position]);
    }

    private static long hashGroup(long sessionHash, long sequence) {
        return Hashing.combine(sessionHash, sequence / RecordRun.GROUP_SEQUENCES);
    }

    private static char getSequenceMask(long firstSequence, int count) {
        return (char) (((1 << count) - 1) << (firstSequence % RecordRun.GROUP_SEQUENCES));
    }

    private static int getBucket(long groupHash) {
        return (int) groupHash & (CAPACITY - 1);
    }
}
