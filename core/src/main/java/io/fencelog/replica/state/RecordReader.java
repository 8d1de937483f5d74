package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds applied records in memory, then in the store. Each method calls back exactly once: before it returns if memory
 * has the answer, otherwise in a later task on the event loop.
 */
public final class RecordReader {
    /** A longer queue outlasts the clients' timeouts, so the node would read only for calls that nobody awaits. */
    static final int MAX_PENDING_SEQUENCE_READS = 256;

    /** All shards share one reader thread. Further pages wait here, so that verdict lookups do not wait behind them. */
    static final int MAX_ACTIVE_PAGE_READS = 2;

    private final ShardState state;
    private final ShardStore store;
    private final RecentRecords recent;

    /**
     * The attempts that wait for each read. A retry joins the read of the attempt that timed out: with its own read it
     * would lengthen the queue, and once that exceeds the clients' timeout, every answer would arrive too late.
     */
    private final Map<SequenceRange, List<Attempt>> attemptsByRead = new HashMap<>();

    private final Queue<Runnable> waitingPageReads = new ArrayDeque<>();
    private int activePageReadCount;

    private record SequenceRange(SessionId session, long firstSequence, int count) {}

    private record Attempt(VerdictCollector collector, Consumer<Reply> callback) {}

    /** {@code log} returns the entry at an index, from {@link #add} until {@link #evictThrough}. */
    public RecordReader(ShardState state, ShardStore store, LongFunction<LogEntry> log) {
        this.state = state;
        this.store = store;
        recent = new RecentRecords(state, log);
    }

    /** Caches the entry that was just applied. */
    public void add(AppliedEntry entry) {
        recent.add(entry);
    }

    /** Returns the size of the cached entries' results. Their data belongs to the log. */
    public long getCachedResultBytes() {
        return recent.getResultBytes();
    }

    public boolean hasPendingReads() {
        return activePageReadCount > 0 || !attemptsByRead.isEmpty();
    }

    /** Releases the cached entries through log index {@code index}. */
    public void evictThrough(long index) {
        recent.evictThrough(index);
    }

    /** Answers with {@link Reply.Entries}, {@code OFFSET_TRIMMED}, {@code HISTORY_LOST}, or {@code UNAVAILABLE} for a gap in the history. */
    public void read(long fromOffset, int maxRecords, int maxBytes, Consumer<Reply> callback) {
        List<AppliedEntry> entries = new ArrayList<>();
        MutableLong byteCount = new MutableLong();
        recent.visitEntries(fromOffset, entry -> {
            entries.add(entry);
            return byteCount.addAndGet(EntryCompression.getOriginalLength(entry.entry()) + entry.results().length)
                            < maxBytes
                    && entry.getEndOffset() - fromOffset < maxRecords;
        });
        if (entries.isEmpty() && fromOffset >= state.getTrimOffset() && fromOffset < state.getEndOffset()) {
            waitingPageReads.add(() -> store.readByOffset(fromOffset, maxRecords, maxBytes, stored -> {
                activePageReadCount--;
                startPageRead();
                callback.accept(createReadReply(fromOffset, stored));
            }));
            startPageRead();
        } else {
            callback.accept(createReadReply(fromOffset, entries));
        }
    }

    /**
     * Answers with the {@link Reply.Verdicts} of {@code count} settled sequences, or with {@code UNAVAILABLE} if a
     * committed record may lie in a gap of the history.
     *
     * @param attempt the batch whose keys and payloads must equal the committed ones, or null for a Resolve
     * @param appliedRecords the indexes of the records that {@code attempt} itself applied; the others are duplicates
     */
    public void findVerdicts(
            SessionId session,
            long firstSequence,
            int count,
            byte @Nullable [] attempt,
            BitSet appliedRecords,
            Consumer<Reply> callback) {
        VerdictCollector collector =
                new VerdictCollector(state, session, firstSequence, count, attempt, appliedRecords);
        while (!collector.isComplete()) {
            RecordRun run = recent.findRun(session, collector.getFirstMissingSequence());
            if (run == null || !collector.collectRun(run)) {
                collectFromStore(session, collector, callback);
                return;
            }
        }
        callback.accept(collector.createReply());
    }

    private void startPageRead() {
        if (activePageReadCount < MAX_ACTIVE_PAGE_READS && !waitingPageReads.isEmpty()) {
            activePageReadCount++;
            waitingPageReads.remove().run();
        }
    }

    private void collectFromStore(SessionId session, VerdictCollector collector, Consumer<Reply> callback) {
        SequenceRange range =
                new SequenceRange(session, collector.getFirstMissingSequence(), collector.getMissingSpan());
        if (attemptsByRead.size() >= MAX_PENDING_SEQUENCE_READS && !attemptsByRead.containsKey(range)) {
            callback.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "the shard has reached its limit of " + MAX_PENDING_SEQUENCE_READS + " verdict lookups on disk"));
            return;
        }
        List<Attempt> attempts = attemptsByRead.computeIfAbsent(range, unused -> new ArrayList<>());
        attempts.add(new Attempt(collector, callback));
        if (attempts.size() > 1) {
            return;
        }

        store.readBySequence(session, range.firstSequence(), range.count(), entries -> {
            attemptsByRead.remove(range);
            // A message that the machine received by its own means, before an upgrade, has no record under its request
            // ID.
            boolean mayLackRecord = state.getTrimOffset() > 0
                    || !state.getAbandonedRecords().gaps().isEmpty()
                    || session.isMessageStream();

            boolean absenceProvesTrim = mayLackRecord && store.getGaps().isEmpty();
            attempts.forEach(attempt -> attempt.callback()
                    .accept(createVerdicts(session, attempt.collector(), entries, absenceProvesTrim)));
        });
    }

    private static Reply createVerdicts(
            SessionId session, VerdictCollector collector, List<AppliedEntry> entries, boolean absenceProvesTrim) {
        for (AppliedEntry entry : entries) {
            RecordRun.splitEntry(entry, new CommandCursor(entry.entry()), (run, batch) -> {
                if (batch.hasSession(session)) {
                    collector.collectRun(run);
                }
            });
        }
        return collector.isComplete() || absenceProvesTrim
                ? collector.createReply()
                : createGapFailure("sequence=" + collector.getFirstMissingSequence());
    }

    private Reply createReadReply(long fromOffset, List<AppliedEntry> entries) {
        if (fromOffset < state.getTrimOffset()) {
            return Retention.createTrimmedFailure(fromOffset, state.getTrimOffset());
        }
        long nextOffset = state.getAbandonedRecords().findNextOffset(fromOffset);
        if (nextOffset > fromOffset) {
            return new Reply.Failure(
                    ErrorCode.HISTORY_LOST,
                    "the records from offset=%d on were lost and abandoned; reconcile them, then continue at offset=%d"
                            .formatted(fromOffset, nextOffset),
                    new FailureDetails.SurvivingHistory(state.getLostGeneration(), nextOffset));
        }
        if (entries.isEmpty() && fromOffset < state.getEndOffset()) {
            return createGapFailure("offset=" + fromOffset);
        }
        return new Reply.Entries(state.getEndOffset(), entries, state.getLostGeneration());
    }

    private static Reply createGapFailure(String record) {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE, "this node has yet to fetch the record with " + record + " from its peers");
    }
}
