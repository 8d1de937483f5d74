package io.fencelog.replica.state;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest applied entries, found by offset or by request ID. The index grows and shrinks by whole blocks, so it is
 * never rehashed and keeps nothing per session.
 *
 * <p>Invariant: the cached records have dense offsets that end at {@code endOffset}.
 */
final class RecentRecords {
    private final List<RunBlock> blocks = new ArrayList<>();
    private final SessionTable sessions;
    private final RecordBatch batch = new RecordBatch();
    private final Consumer<RecordRun> runAdder = this::addRun;
    private long endOffset;
    private long resultBytes;

    // The runs of one batch share a client, which is looked up once.
    private int currentBatchIndex;
    private long clientRow;

    RecentRecords(SessionTable sessions) {
        this.sessions = sessions;
    }

    void add(AppliedEntry entry) {
        if (entry.recordCount() == 0) {
            return;
        }
        if (entry.firstOffset() != endOffset) {
            blocks.clear();
            resultBytes = 0;
        }
        resultBytes += entry.results().length;
        endOffset = entry.getEndOffset();
        currentBatchIndex = -1;
        RecordRun.splitEntry(entry, runAdder);
    }

    void evictThrough(long index) {
        while (!blocks.isEmpty()) {
            resultBytes -= blocks.get(0).evictThrough(index);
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
        if (blocks.isEmpty() || offset < blocks.get(0).getBaseOffset() || offset >= endOffset) {
            return;
        }
        int blockIndex =
                FloorSearch.findIndex(blocks.size(), index -> blocks.get(index).getBaseOffset(), offset);
        long nextOffset = offset;
        for (RunBlock block : blocks.subList(blockIndex, blocks.size())) {
            for (AppliedEntry entry : block.getEntriesFrom(nextOffset)) {
                if (entry == null || (entry.getEndOffset() > nextOffset && !visitor.test(entry))) {
                    return;
                }
                nextOffset = entry.getEndOffset();
            }
        }
    }

    /** Returns the run that holds {@code sequence}, or null. */
    @Nullable
    RecordRun findRun(SessionId session, long sequence) {
        long row = sessions.findLatestRow(session);
        RecordRun run = null;
        for (int index = blocks.size() - 1; index >= 0 && run == null; index--) {
            run = blocks.get(index).findRun(row, session.epoch(), sequence);
        }
        return run;
    }

    private void addRun(RecordRun run) {
        if (run.batchIndex() != currentBatchIndex) {
            currentBatchIndex = run.batchIndex();
            batch.wrap(run.entry().entry().data(), currentBatchIndex);
            clientRow = sessions.findLatestRow(batch);
        }
        if (blocks.isEmpty() || blocks.get(blocks.size() - 1).isFull()) {
            blocks.add(new RunBlock());
        }
        blocks.get(blocks.size() - 1).addRun(clientRow, batch.getEpoch(), run);
    }
}
