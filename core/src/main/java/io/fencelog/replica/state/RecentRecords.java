package io.fencelog.replica.state;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest applied entries, found by offset or by request ID. The index grows only around lookups by request ID, so a
 * follower never builds one. It grows and shrinks by whole blocks, so it is never rehashed and keeps nothing per session.
 *
 * <p>Invariant: the cached records have dense offsets that end at {@code endOffset}.
 */
final class RecentRecords {
    /** Bounds the time of one lookup to a few milliseconds. It skips older entries, whose records the store finds. */
    static final int MAX_INDEXED_BYTES_PER_LOOKUP = 2 << 20;

    /** The cache misses of an entry take as long as indexing this many bytes. */
    private static final int ENTRY_COST_BYTES = 384;

    /** After a lookup, this many records are indexed as they are added, while they are in the processor's cache. */
    private static final int EAGER_RECORD_COUNT = 4096;

    /** The elements before {@link #startPosition} are evicted, and null. */
    private final List<@Nullable AppliedEntry> entries = new ArrayList<>();

    private final List<RunBlock> blocks = new ArrayList<>();
    private final ShardState state;
    private final SessionTable sessions;
    private int startPosition;
    private long endOffset;
    private long indexedEndOffset;
    private long eagerEndOffset;
    private long resultBytes;

    RecentRecords(ShardState state) {
        this.state = state;
        sessions = state.getSessions();
    }

    void add(AppliedEntry entry) {
        if (entry.recordCount() == 0) {
            return;
        }
        if (entry.firstOffset() != endOffset) {
            evictThrough(Long.MAX_VALUE);
            indexedEndOffset = 0;
            eagerEndOffset = 0;
        }
        resultBytes += entry.results().length;
        endOffset = entry.getEndOffset();
        entries.add(entry);
        if (entry.firstOffset() < eagerEndOffset) {
            indexEntry(entry);
        }
    }

    void evictThrough(long index) {
        while (startPosition < entries.size() && getEntry(startPosition).entry().index() <= index) {
            resultBytes -= getEntry(startPosition).results().length;
            entries.set(startPosition++, null);
        }
        if (startPosition > entries.size() / 2) {
            entries.subList(0, startPosition).clear();
            startPosition = 0;
        }
        while (!blocks.isEmpty()) {
            blocks.get(0).evictThrough(index);
            if (!blocks.get(0).isFullyEvicted()) {
                return;
            }
            blocks.remove(0);
        }
    }

    long getResultBytes() {
        return resultBytes;
    }

    /** Passes the entries from the one that holds {@code offset} on, if that is cached, until {@code visitor} returns false. */
    void visitEntries(long offset, Predicate<AppliedEntry> visitor) {
        if (entries.isEmpty() || offset < getEntry(startPosition).firstOffset() || offset >= endOffset) {
            return;
        }
        int position = startPosition
                + FloorSearch.findIndex(
                        entries.size() - startPosition,
                        index -> getEntry(startPosition + index).firstOffset(),
                        offset);
        while (position < entries.size() && visitor.test(getEntry(position))) {
            position++;
        }
    }

    /** Returns the run that holds {@code sequence}, or null if it is not in the index. */
    @Nullable
    RecordRun findRun(SessionId session, long sequence) {
        indexLatestEntries();
        eagerEndOffset = endOffset + EAGER_RECORD_COUNT;
        long row = sessions.findLatestRow(session);
        RecordRun run = null;
        for (int index = blocks.size() - 1; index >= 0 && run == null; index--) {
            run = blocks.get(index).findRun(row, session.epoch(), sequence);
        }
        return run;
    }

    private void indexLatestEntries() {
        int position = entries.size();
        long byteCount = 0;
        while (position > startPosition
                && byteCount < MAX_INDEXED_BYTES_PER_LOOKUP
                && getEntry(position - 1).firstOffset() >= indexedEndOffset) {
            byteCount += ENTRY_COST_BYTES + getEntry(--position).entry().data().length;
        }
        for (; position < entries.size(); position++) {
            indexEntry(getEntry(position));
        }
    }

    private void indexEntry(AppliedEntry entry) {
        RecordRun.splitEntry(entry, state.openCommands(entry.entry()), this::addRun);
        indexedEndOffset = entry.getEndOffset();
    }

    private AppliedEntry getEntry(int position) {
        return Objects.requireNonNull(entries.get(position));
    }

    private void addRun(RecordRun run, RecordBatch batch) {
        if (blocks.isEmpty() || blocks.get(blocks.size() - 1).isFull()) {
            blocks.add(new RunBlock());
        }
        blocks.get(blocks.size() - 1).addRun(sessions.findLatestRow(batch), batch.getEpoch(), run);
    }
}
