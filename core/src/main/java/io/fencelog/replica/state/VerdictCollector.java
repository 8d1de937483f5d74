package io.fencelog.replica.state;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.RecordVerdict.Status;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Results;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.InvariantViolationError;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the verdicts of consecutive settled sequences. The session table alone decides between committed and never;
 * records only add details, so a record that cannot be found never turns into a never verdict.
 */
final class VerdictCollector {
    private static final RecordVerdict NEVER = RecordVerdict.of(Status.NEVER);
    private static final RecordVerdict TRIMMED = RecordVerdict.of(Status.DETAILS_TRIMMED);
    private static final RecordVerdict MISMATCH = RecordVerdict.of(Status.PAYLOAD_MISMATCH);

    private final ShardState state;
    private final long firstSequence;
    private final @Nullable RecordBatch attempt;
    private final BitSet appliedRecords;
    private final boolean sessionClosed;
    private final long neverThrough;
    private final RecordVerdict[] verdicts;

    /** The committed sequences whose records are not found yet; bit 0 stands for {@code firstSequence}. */
    private final BitSet missing;

    /** A cursor over the stored batch last compared. Its later runs reuse it, so a comparison takes linear time. */
    private final RecordBatch stored = new RecordBatch();

    private long storedEntryIndex = -1;
    private int storedBatchIndex;

    VerdictCollector(
            ShardState state,
            SessionId session,
            long firstSequence,
            int count,
            byte @Nullable [] attempt,
            BitSet appliedRecords) {
        long settledThrough = state.getSettledThrough(session);
        if (firstSequence + count - 1 > settledThrough) {
            throw new InvariantViolationError("findVerdicts: sequence=" + (firstSequence + count - 1) + " of " + session
                    + " must not exceed settledThrough=" + settledThrough);
        }
        this.state = state;
        this.firstSequence = firstSequence;
        this.attempt = attempt == null ? null : new RecordBatch().wrap(attempt, 0);
        this.appliedRecords = appliedRecords;
        sessionClosed = settledThrough == SessionTable.CLOSED
                && !session.isMessageStream()
                && state.getSessions().isNeverAfter(session, firstSequence + count - 1);
        missing = state.findCommitted(session, firstSequence, count);
        neverThrough =
                missing.get(count - 1) ? 0 : state.getSessions().findNeverThrough(session, firstSequence + count - 1);
        verdicts = new RecordVerdict[count];
        for (int index = 0; index < count; index++) {
            verdicts[index] = missing.get(index) ? TRIMMED : NEVER;
        }
    }

    boolean isComplete() {
        return missing.isEmpty();
    }

    long getFirstMissingSequence() {
        return firstSequence + missing.nextSetBit(0);
    }

    /** Returns the number of sequences from the first missing one through the last. */
    int getMissingSpan() {
        return missing.length() - missing.nextSetBit(0);
    }

    /** Lets the missing records through {@code sequence} count as trimmed. */
    void skipThrough(long sequence) {
        missing.clear(0, (int) Math.min(verdicts.length - 1, sequence - firstSequence) + 1);
    }

    /** Takes the details of the missing records in {@code run}, which must be of this session; returns whether it has any. */
    boolean collectRun(RecordRun run) {
        long startIndex = run.firstSequence() - firstSequence;
        if (startIndex >= verdicts.length || startIndex + run.recordCount() <= 0) {
            return false;
        }
        boolean found = false;
        byte[] results = run.entry().results();
        int resultIndex = run.resultIndex();
        for (int position = 0; position < run.recordCount(); position++) {
            int index = (int) startIndex + position;
            if (index >= 0 && missing.get(index)) {
                verdicts[index] = createVerdict(run, position, Results.copyResult(results, resultIndex));
                missing.clear(index);
                found = true;
            }
            resultIndex = Results.getEndIndex(results, resultIndex);
        }
        return found;
    }

    /** Returns the verdicts, in which a record that is still missing counts as trimmed. */
    Reply.Verdicts createReply() {
        return new Reply.Verdicts(sessionClosed, List.of(verdicts), neverThrough);
    }

    private RecordVerdict createVerdict(RecordRun run, int position, byte[] result) {
        long offset = run.firstOffset() + position;
        boolean isApplied = appliedRecords.get((int) (run.firstSequence() + position - firstSequence));
        if (offset < state.getTrimOffset() && !isApplied) {
            return TRIMMED;
        }
        if (attempt != null && !matchesAttempt(attempt, run, run.firstSequence() + position)) {
            return MISMATCH;
        }
        return new RecordVerdict(isApplied ? Status.APPLIED : Status.DUPLICATE, offset, result);
    }

    private boolean matchesAttempt(RecordBatch sent, RecordRun run, long sequence) {
        LogEntry entry = run.entry().entry();
        if (storedEntryIndex != entry.index() || storedBatchIndex != run.batchIndex()) {
            storedBatchIndex = run.batchIndex();
            storedEntryIndex = entry.index();
            stored.wrap(new CommandCursor(entry).getData(), storedBatchIndex);
        }
        seekSequence(stored, storedBatchIndex, sequence);
        seekSequence(sent, 0, sequence);
        // A payload directly follows its key, so one comparison covers both.
        return stored.getKeyLength() == sent.getKeyLength()
                && Arrays.equals(
                        stored.getArray(),
                        stored.getKeyIndex(),
                        stored.getPayloadIndex() + stored.getPayloadLength(),
                        sent.getArray(),
                        sent.getKeyIndex(),
                        sent.getPayloadIndex() + sent.getPayloadLength());
    }

    private static void seekSequence(RecordBatch batch, int batchIndex, long sequence) {
        if (batch.getSequence() > sequence) {
            batch.wrap(batch.getArray(), batchIndex);
        }
        while (batch.getSequence() != sequence) {
            if (!batch.next()) {
                throw new InvariantViolationError("findVerdicts: the batch does not contain sequence=" + sequence);
            }
        }
    }
}
