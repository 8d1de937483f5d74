package io.fencelog.replica.core;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Consecutive committed entries, and what applying a prefix of them produced. It refers to nothing that the node shares. */
final class ApplyBatch {
    /** A smaller record or command takes as long to replay, so it counts as this size toward the next snapshot. */
    private static final int MIN_OPERATION_BYTES = 128;

    /** A limit on entries does not bound their results, which may be far larger than the records. */
    private static final int MAX_EXCESS_RESULT_BYTES = 1 << 20;

    /** No limit on entries accounts for results or spilled messages that exceed their entry by this much. */
    private static final int MIN_OVERSIZED_RESULT_BYTES = 64 << 10;

    List<LogEntry> entries = List.of();
    final List<AppliedEntry> results = new ArrayList<>();

    /** The hash of all of the shard's results and messages after each entry. */
    final LongArrayList resultsHashes = new LongArrayList();

    /** The size of the applied entries or of their messages, with {@link #MIN_OPERATION_BYTES} as a floor. */
    long replayBytes;

    /** The size of the results that exceed their entries by {@link #MIN_OVERSIZED_RESULT_BYTES}: each, or together if each is twice its entry. */
    long oversizedResultBytes;

    /** Whether the last applied records were smaller than their results. It outlasts {@link #clear}. */
    boolean hasLargeResults;

    /** Thrown by the entry after the last of {@link #results}. */
    @Nullable
    Throwable exception;

    private final List<@Nullable Reply> replies = new ArrayList<>();

    /** The size of {@link #replies} after each entry. */
    private final IntArrayList replyEndIndexes = new IntArrayList();

    private final QueryRunner queries;

    ApplyBatch(QueryRunner queries) {
        this.queries = queries;
    }

    /** Applies at least one entry, and further ones until {@code isOver}. */
    void applyTo(ShardState state, boolean needsReplies, BooleanSupplier isOver) {
        long excessResultBytes = 0;
        long amplifiedBytes = 0;
        try {
            do {
                LogEntry entry = entries.get(results.size());
                AppliedEntry result = state.apply(entry, needsReplies ? replies : null);
                long operationCount = Math.max(result.recordCount(), state.getLastCommandCount());
                replayBytes += Math.max(
                        entry.length(), Math.max(operationCount * MIN_OPERATION_BYTES, state.getLastSentBytes()));
                if (result.recordCount() > 0) {
                    int excessBytes = result.results().length - entry.length();
                    hasLargeResults = excessBytes > 0;
                    excessResultBytes += excessBytes;
                    if (excessBytes >= MIN_OVERSIZED_RESULT_BYTES
                            || result.results().length > 2L * EntryCompression.getOriginalLength(entry)) {
                        amplifiedBytes += excessBytes;
                        oversizedResultBytes = amplifiedBytes >= MIN_OVERSIZED_RESULT_BYTES ? amplifiedBytes : 0;
                    }
                }
                results.add(result);
                resultsHashes.addLong(state.getOutputHash());
                replyEndIndexes.addInt(replies.size());
                queries.runChecks(state, entry.index());
            } while (results.size() < entries.size()
                    && excessResultBytes < MAX_EXCESS_RESULT_BYTES
                    && !isOver.getAsBoolean());
        } catch (Throwable thrown) {
            MachineFailures.rethrowIfFatal(thrown);
            exception = thrown;
        }
    }

    void completeProposals(ApplyListener proposals) {
        for (int index = 0, startIndex = 0; index < results.size(); index++) {
            int replyEndIndex = replyEndIndexes.getInt(index);
            proposals.complete(results.get(index), replies.subList(startIndex, replyEndIndex));
            startIndex = replyEndIndex;
        }
    }

    void clear() {
        entries = List.of();
        results.clear();
        resultsHashes.clear();
        replies.clear();
        replyEndIndexes.clear();
        replayBytes = 0;
        oversizedResultBytes = 0;
        exception = null;
    }
}
