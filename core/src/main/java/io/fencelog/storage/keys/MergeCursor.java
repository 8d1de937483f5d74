package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyTimes;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads up to {@link #MAX_SOURCES} runs in the order of their IDs, and equal IDs from the highest ordinal down. Blocks. */
final class MergeCursor {
    static final int MAX_SOURCES = 16;

    private static final int SOURCE_BITS = Integer.numberOfTrailingZeros(MAX_SOURCES);
    private static final long EXHAUSTED = Long.MAX_VALUE;

    /** Leaves room in a sort key for the source, and for the times above all digests. */
    private static final int DROPPED_DIGEST_BITS = SOURCE_BITS + 2;

    private static final long FIRST_TIME_PREFIX = 1L << (Long.SIZE - DROPPED_DIGEST_BITS);

    private final RunCursor[] sources;

    /**
     * For each source, a prefix of its ID above its index. Scanning these for the minimum needs no branch, whereas a heap mispredicts
     * half of its comparisons.
     */
    private final long[] sortKeys;

    private int currentSource = -1;

    MergeCursor(List<RunCursor> sources) throws IOException {
        this.sources = sources.toArray(RunCursor[]::new);
        sortKeys = new long[sources.size()];
        for (int source = 0; source < sortKeys.length; source++) {
            advanceSource(source);
        }
    }

    /** Returns the cursor that is at the next entry, or null after the last. */
    @Nullable
    RunCursor nextEntry() throws IOException {
        if (currentSource >= 0) {
            advanceSource(currentSource);
        }
        long lowestKey = EXHAUSTED;
        long secondKey = EXHAUSTED;
        for (long key : sortKeys) {
            secondKey = Math.min(secondKey, Math.max(lowestKey, key));
            lowestKey = Math.min(lowestKey, key);
        }
        if (lowestKey == EXHAUSTED) {
            currentSource = -1;
            return null;
        }
        currentSource = (int) lowestKey & (MAX_SOURCES - 1);
        if ((lowestKey ^ secondKey) >>> SOURCE_BITS == 0) {
            breakTie(lowestKey);
        }
        return sources[currentSource];
    }

    private void breakTie(long lowestKey) {
        for (int source = currentSource + 1; source < sources.length; source++) {
            if ((lowestKey ^ sortKeys[source]) >>> SOURCE_BITS == 0
                    && precedes(sources[source], sources[currentSource])) {
                currentSource = source;
            }
        }
    }

    private void advanceSource(int source) throws IOException {
        RunCursor cursor = sources[source];
        if (!cursor.advance()) {
            sortKeys[source] = EXHAUSTED;
            return;
        }
        long timeMillis = KeyEntries.getTimeMillis(cursor.entries, cursor.index);
        long prefix = timeMillis == KeyTimes.NO_TIME
                ? KeyEntries.getHighBits(cursor.entries, cursor.index) >> DROPPED_DIGEST_BITS
                : FIRST_TIME_PREFIX + timeMillis;
        sortKeys[source] = (prefix << SOURCE_BITS) | source;
    }

    /** An abandoned or expired key may be settled again. A writer then keeps its later entry, which lookups have found so far. */
    private static boolean precedes(RunCursor left, RunCursor right) {
        int order = KeyEntries.compareIds(left.entries, left.index, right.entries, right.index);
        return order == 0
                ? KeyEntries.getOrdinal(left.entries, left.index) > KeyEntries.getOrdinal(right.entries, right.index)
                : order < 0;
    }
}
