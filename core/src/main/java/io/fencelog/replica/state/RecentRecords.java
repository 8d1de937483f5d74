package io.fencelog.replica.state;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongFunction;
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

    private final ResultCache entries;

    private final List<RunBlock> blocks = new ArrayList<>();
    private final ShardState state;
    private final SessionTable sessions;

    private long endOffset;
    private long indexedEndOffset;
    private long eagerEndOffset;

    RecentRecords(ShardState state, LongFunction<LogEntry> log) {
        entries = new ResultCache(log);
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

        endOffset = entry.getEndOffset();
        entries.add(entry);
        if (entry.firstOffset() < eagerEndOffset) {
            indexEntry(entries.getEndPosition() - 1, entry);
        }
    }

    void evictThrough(long index) {
        entries.evictThrough(index);
        while (!blocks.isEmpty()) {
            blocks.get(0).evictBefore(entries.getStartPosition());
            if (!blocks.get(0).isFullyEvicted()) {
                return;
            }
            blocks.remove(0);
        }
    }

    long getResultBytes() {
        return entries.getByteCount();
    }

    boolean containsOffset(long offset) {
        return !entries.isEmpty() && offset >= entries.getFirstOffset(entries.getStartPosition()) && offset < endOffset;
    }

    /** Returns the entry that holds {@code offset}, or null if it is not cached. */
    @Nullable
    AppliedEntry findEntry(long offset) {
        return containsOffset(offset) ? entries.getEntry(entries.findPosition(offset)) : null;
    }

    /** Passes the entries from the one that holds {@code offset} on, if that is cached, until {@code visitor} returns false. */
    void visitEntries(long offset, Predicate<AppliedEntry> visitor) {
        if (!containsOffset(offset)) {
            return;
        }
        long position = entries.findPosition(offset);
        while (position < entries.getEndPosition() && visitor.test(entries.getEntry(position))) {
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
            run = blocks.get(index).findRun(row, session.epoch(), sequence, entries);
        }
        return run;
    }

    private void indexLatestEntries() {
        Deque<AppliedEntry> unindexed = new ArrayDeque<>();
        long position = entries.getEndPosition();
        long byteCount = 0;
        while (position > entries.getStartPosition()
                && byteCount < MAX_INDEXED_BYTES_PER_LOOKUP
                && entries.getFirstOffset(position - 1) >= indexedEndOffset) {
            unindexed.push(entries.getEntry(--position));
            byteCount += ENTRY_COST_BYTES + unindexed.element().entry().length();
        }
        for (AppliedEntry entry : unindexed) {
            indexEntry(position++, entry);
        }
    }

    private void indexEntry(long position, AppliedEntry entry) {
        RecordRun.splitEntry(entry, state.openCommands(entry.entry()), (run, batch) -> addRun(position, run, batch));
        indexedEndOffset = entry.getEndOffset();
    }

    /** Skips a record with an idempotency key, whose verdict is in the key index. */
    private void addRun(long entryPosition, RecordRun run, RecordBatch batch) {
        if (KeyId.isKeyEpoch(batch.getEpoch())) {
            return;
        }
        if (blocks.isEmpty() || blocks.get(blocks.size() - 1).isFull()) {
            blocks.add(new RunBlock());
        }
        blocks.get(blocks.size() - 1).addRun(sessions.findLatestRow(batch), batch.getEpoch(), entryPosition, run);
    }
}
