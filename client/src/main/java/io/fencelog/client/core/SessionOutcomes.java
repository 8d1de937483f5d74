package io.fencelog.client.core;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.Never;
import io.fencelog.client.core.RecordWindow.Marker;
import io.fencelog.client.core.RecordWindow.PendingRecord;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Results;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Delivers the outcomes of one session's records. The window changes first, because a listener may send or close. */
final class SessionOutcomes {
    private final ClientEpoch epoch;
    private final int shard;
    private final RecordWindow window;

    /** Every pending record through this sequence has been reported as unknown. */
    private long unknownThrough;

    /** The refusal of the latest append if it was {@code DISK_FULL}. It is the cause of the never verdicts that follow. */
    private Reply.@Nullable Failure diskRefusal;

    /** The cause of the latest {@link io.fencelog.api.Unknown}. */
    private Reply.@Nullable Failure unknownCause;

    SessionOutcomes(ClientEpoch epoch, int shard, RecordWindow window) {
        this.epoch = epoch;
        this.shard = shard;
        this.window = window;
    }

    /** Returns the highest sequence that was reported as unknown, or 0 if all of those are settled. */
    long getUnsettledUnknownSequence() {
        return unknownThrough >= window.getFirstSequence() ? unknownThrough : 0;
    }

    /** Returns the first record whose listener has no outcome yet. */
    @Nullable
    PendingRecord findUnreported() {
        return window.findPending(unknownThrough + 1);
    }

    /** Adds a sent record. If later ones have overtaken it, it has been or will be fenced without being transmitted. */
    void addRecord(PendingRecord record) {
        long sequence = record.id().sequence();
        if (window.get(sequence) == Marker.SETTLED) {
            epoch.onOutcomeReported();
            record.listener().onOutcome(new Never(record.id()));
            return;
        }
        // Records expire in sequence order, so this one must not postpone the deadline of a later one.
        PendingRecord later = window.findPending(sequence + 1);
        window.set(
                sequence,
                later == null || later.sendMillis() >= record.sendMillis()
                        ? record
                        : record.withSendMillis(later.sendMillis()));
        if (sequence <= unknownThrough) {
            reportUnknown(record, Objects.requireNonNull(unknownCause));
        }
    }

    /** Reports a record as unknown. All earlier ones must have an outcome. */
    void reportUnknown(PendingRecord record, Reply.Failure cause) {
        unknownCause = cause;
        unknownThrough = Math.max(unknownThrough, record.id().sequence());
        epoch.onOutcomeReported();
        record.listener().onOutcome(Replies.toUnknown(record.id(), cause));
    }

    boolean replaceUnknownListener(long sequence, UnaryOperator<AppendListener> replacer) {
        if (sequence <= unknownThrough && window.get(sequence) instanceof PendingRecord record) {
            window.set(sequence, record.withListener(replacer.apply(record.listener())));
            return true;
        }
        return false;
    }

    void reportApplied(long firstSequence, int count, Reply.Applied applied) {
        diskRefusal = null;
        byte[] results = applied.results();
        int resultIndex = 0;
        for (int index = 0; index < count; index++) {
            PendingRecord record = settle(firstSequence + index);
            if (record != null) {
                byte[] result = Results.copyResult(results, resultIndex);
                record.listener().onOutcome(new Committed(record.id(), applied.firstOffset() + index, result, false));
            }
            resultIndex = Results.getEndIndex(results, resultIndex);
        }
    }

    void reportVerdicts(long firstSequence, Reply.Verdicts reply) {
        // An earlier sequence without a verdict keeps the window from moving. A later reply then names the range again.
        if (!window.isEmpty()
                && window.getFirstSequence() >= firstSequence
                && window.getFirstSequence() <= reply.neverThrough()) {
            skipNeverRange(firstSequence, reply);
            return;
        }
        long sequence = firstSequence;
        for (RecordVerdict verdict : reply.verdicts()) {
            PendingRecord record = settle(sequence++);
            if (record != null) {
                reportVerdict(record, verdict);
            }
        }
    }

    /** Continues the session after sequences that another process has resolved before they were used. */
    private void skipNeverRange(long firstSequence, Reply.Verdicts reply) {
        List<PendingRecord> records = window.settleThrough(reply.neverThrough());
        epoch.skipSequences(shard, reply.neverThrough());
        for (PendingRecord record : records) {
            long index = record.id().sequence() - firstSequence;
            countOutcome(record.id().sequence());
            reportVerdict(
                    record,
                    index < reply.verdicts().size()
                            ? reply.verdicts().get((int) index)
                            : RecordVerdict.of(RecordVerdict.Status.NEVER));
        }
    }

    private void reportVerdict(PendingRecord record, RecordVerdict verdict) {
        if (verdict.status() == RecordVerdict.Status.PAYLOAD_MISMATCH) {
            String message = "requestId=" + record.id() + " was committed with a different key or payload";
            record.listener().onFailure(new Reply.Failure(ErrorCode.PAYLOAD_MISMATCH, message));
        } else if (verdict.status() == RecordVerdict.Status.NEVER && record.refusal() != null) {
            record.listener().onFailure(record.refusal());
        } else if (verdict.status() == RecordVerdict.Status.NEVER && diskRefusal != null && !epoch.isFenced()) {
            record.listener().onFailure(diskRefusal);
        } else {
            record.listener().onOutcome(Replies.toVerdict(record.id(), verdict));
        }
    }

    void onAppendFailed(Reply.Failure failure) {
        diskRefusal = failure.code() == ErrorCode.DISK_FULL ? failure : null;
    }

    /** Defers {@code refusal} until the records are never, because an earlier attempt may have committed them. */
    void markRefused(long firstSequence, long endSequence, Reply.Failure refusal) {
        for (long sequence = firstSequence; sequence < endSequence; sequence++) {
            if (window.get(sequence) instanceof PendingRecord record) {
                window.set(sequence, record.withRefusal(refusal));
            }
        }
    }

    /** Fails the pending records of a range. With {@code fence}, their sequences stay in the window as cancelled. */
    void reportFailure(long firstSequence, int count, Reply.Failure failure, boolean fence) {
        for (long sequence = firstSequence; sequence < firstSequence + count; sequence++) {
            RecordWindow.Slot slot = window.get(sequence);
            if (!fence) {
                window.settle(sequence);
            } else if (slot != Marker.SETTLED) {
                window.set(sequence, Marker.CANCELLED);
            }
            if (slot instanceof PendingRecord record) {
                countOutcome(sequence);
                record.listener().onFailure(failure);
            }
        }
    }

    /** Empties the window. */
    void reportAbandoned() {
        while (!window.isEmpty()) {
            PendingRecord record = settle(window.getFirstSequence());
            if (record != null) {
                record.listener().onAbandoned();
            }
        }
    }

    private @Nullable PendingRecord settle(long sequence) {
        PendingRecord record = window.settle(sequence);
        if (record != null) {
            countOutcome(sequence);
        }
        return record;
    }

    private void countOutcome(long sequence) {
        if (sequence > unknownThrough) {
            epoch.onOutcomeReported();
        }
    }
}
