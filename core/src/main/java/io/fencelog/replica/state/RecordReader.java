package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryReader;
import java.nio.ByteBuffer;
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
    public static final int MAX_ACTIVE_PAGE_READS = 2;

    /** The event loop decompresses and scans an entry of up to this size for one of its records. */
    static final int MAX_DECODED_ENTRY_BYTES = 16 << 10;

    private final ShardState state;
    private final ShardStore store;
    private final RecentRecords recent;

    /**
     * The attempts that wait for each read. A retry joins the read of the attempt that timed out: with its own read it
     * would lengthen the queue, and once that exceeds the clients' timeout, every answer would arrive too late.
     */
    private final Map<Lookup, List<Consumer<Reply>>> attemptsByRead = new HashMap<>();

    private final Queue<Runnable> waitingPageReads = new ArrayDeque<>();
    private int activePageReadCount;

    private record Lookup(
            SessionId session,
            long firstSequence,
            int count,
            @Nullable ByteBuffer attempt,
            BitSet appliedRecords) {}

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

    /** Returns whether a {@link #read} from {@code offset} waits for the store. */
    public boolean needsStore(long offset) {
        return !recent.containsOffset(offset) && offset >= state.getTrimOffset() && offset < state.getEndOffset();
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
        if (needsStore(fromOffset)) {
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
     * Returns the answer of {@link #readRecords} if {@code read} selects one record of a small cached entry, and otherwise null. That saves a
     * lookup two hand-offs and the read of a block. See journal/low-load-latency.md.
     */
    public @Nullable Reply findCachedRecord(Request.ReadRecords read) {
        if (read.maxRecords() != 1) {
            return null;
        }
        RecordSelection selection = new RecordSelection(state.getShard(), read);
        long offset = selection.getNextOffset();
        AppliedEntry entry =
                state.getAbandonedRecords().findNextOffset(offset) > offset ? null : recent.findEntry(offset);
        if (entry == null || EntryCompression.getOriginalLength(entry.entry()) > MAX_DECODED_ENTRY_BYTES) {
            return null;
        }
        selection.addEntries(List.of(entry), state.getTrimOffset());
        return new RecordSelection.Page(state.getLostGeneration(), state.getTrimOffset(), selection.getRecords())
                .encode();
    }

    /** Answers with a {@link RecordSelection.Page} from the store, so that the event loop decodes no entry. */
    public void readRecords(Request.ReadRecords read, Consumer<Reply> callback) {
        long generation = state.getLostGeneration();
        long trimOffset = state.getTrimOffset();
        waitingPageReads.add(() -> store.readRecords(read, trimOffset, records -> {
            activePageReadCount--;
            startPageRead();
            callback.accept(new RecordSelection.Page(generation, trimOffset, records).encode());
        }));
        startPageRead();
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
                collectFromStore(
                        new Lookup(
                                session,
                                firstSequence,
                                count,
                                attempt == null ? null : ByteBuffer.wrap(attempt),
                                (BitSet) appliedRecords.clone()),
                        collector,
                        callback);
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

    private void collectFromStore(Lookup lookup, VerdictCollector collector, Consumer<Reply> callback) {
        if (attemptsByRead.size() >= MAX_PENDING_SEQUENCE_READS && !attemptsByRead.containsKey(lookup)) {
            callback.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "the shard has reached its limit of " + MAX_PENDING_SEQUENCE_READS + " verdict lookups on disk"));
            return;
        }
        List<Consumer<Reply>> attempts = attemptsByRead.computeIfAbsent(lookup, unused -> new ArrayList<>());
        attempts.add(callback);
        if (attempts.size() == 1) {
            readNextPage(lookup.session(), collector, reply -> {
                attemptsByRead.remove(lookup);
                attempts.forEach(attempt -> attempt.accept(reply));
            });
        }
    }

    /** The records of one call can exceed the heap, so only one page of them is in memory at a time. */
    private void readNextPage(SessionId session, VerdictCollector collector, Consumer<Reply> callback) {
        store.readBySequence(session, collector.getFirstMissingSequence(), collector.getMissingSpan(), entries -> {
            long lastStoredSequence = collectEntries(session, collector, entries);
            long lastSearchedSequence = HistoryReader.isFullSequencePage(entries) ? lastStoredSequence : Long.MAX_VALUE;
            if (doesAbsenceProveTrim(session)) {
                collector.skipThrough(lastSearchedSequence);
            }
            if (collector.isComplete()) {
                callback.accept(collector.createReply());
            } else if (collector.getFirstMissingSequence() <= lastSearchedSequence) {
                callback.accept(createGapFailure("sequence=" + collector.getFirstMissingSequence()));
            } else {
                readNextPage(session, collector, callback);
            }
        });
    }

    private boolean doesAbsenceProveTrim(SessionId session) {
        // A message that the machine received by its own means, before an upgrade, has no record under its request ID.
        boolean mayLackRecord =
                state.getTrimOffset() > 0 || !state.getAbandonedRecords().gaps().isEmpty() || session.isMessageStream();
        return mayLackRecord && store.getGaps().isEmpty();
    }

    /** Returns the last sequence of {@code session} in {@code entries}, or 0. */
    private static long collectEntries(SessionId session, VerdictCollector collector, List<AppliedEntry> entries) {
        MutableLong lastSequence = new MutableLong();
        for (AppliedEntry entry : entries) {
            RecordRun.splitEntry(entry, new CommandCursor(entry.entry()), (run, batch) -> {
                if (batch.hasSession(session)) {
                    collector.collectRun(run);
                    lastSequence.set(run.firstSequence() + run.recordCount() - 1);
                }
            });
        }
        return lastSequence.get();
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
                ErrorCode.UNAVAILABLE,
                "this node has yet to fetch the record with " + record + " from its peers",
                new FailureDetails.ClosedShard());
    }
}
