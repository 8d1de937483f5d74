package io.fencelog.client.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.RecordWindow.Marker;
import io.fencelog.client.core.RecordWindow.PendingRecord;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of one session in sequence order, and resolves those that must not be sent any more. It exists
 * only while the session has unsettled sequences.
 */
final class SessionWriter extends RoutedTask {
    /**
     * A batch waits until it exceeds this fraction of the records in flight. So the first records leave at once with
     * no linger, a busy session has about four batches in flight, and a stalled one still fills its window.
     */
    private static final int IN_FLIGHT_TO_BATCH_RATIO = 4;

    private static final int UNKNOWN_GROUPS_PER_TIMEOUT = 8;

    private final ClientEpoch epoch;
    private final RecordWindow window;
    private final SessionOutcomes outcomes;

    /** Invariant: ascending and on one link, because two paths could reorder them. */
    private final ArrayDeque<Batch> inFlight = new ArrayDeque<>(IN_FLIGHT_TO_BATCH_RATIO);

    /** Earlier sequences are in flight or settled. */
    private long nextSequence;

    private int inFlightRecords;
    private long inFlightBytes;

    /** Drops to one batch after a failure and doubles per round trip, so a backlog is not resent for each refusal. */
    private long inFlightLimitBytes = Integer.MAX_VALUE;

    /** Sequences through this one are resolved and no longer sent. */
    private long fenceThrough;

    /** Whether an attempt has failed or had to wait since the last successful reply. Otherwise a reply or a timeout runs this task. */
    private boolean stalled;

    /** Whether an attempt has got a {@link Replies#isSelectiveRefusal selective refusal} since the last successful reply. */
    private boolean isRefused;

    /** Set while only a full window holds back the next batch. */
    private TaskList<Task>.@Nullable Entry windowEntry;

    SessionWriter(ClientContext context, ClientEpoch epoch, int shard, long firstSequence) {
        super(context, shard);
        this.epoch = epoch;
        window = new RecordWindow(firstSequence);
        outcomes = new SessionOutcomes(epoch, shard, window);
    }

    SessionOutcomes getOutcomes() {
        return outcomes;
    }

    void send(PendingRecord record) {
        outcomes.addRecord(record);
        schedule();
    }

    void cancel(long sequence) {
        if (window.get(sequence) == Marker.UNSENT) {
            window.set(sequence, Marker.CANCELLED);
        }
        schedule();
    }

    @Override
    void advance(long nowMillis) {
        if (windowEntry != null) {
            windowEntry.remove();
            windowEntry = null;
        }
        Reply.Failure stopFailure = context.router().getStopFailure();
        while (stopFailure != null && !window.isEmpty()) {
            outcomes.reportFailure(window.getFirstSequence(), 1, stopFailure, false);
        }
        advanceFence(nowMillis);
        reportUnknownRecords(nowMillis);
        if (window.isEmpty()) {
            epoch.releaseWriter(this, window.getFirstSequence());
        } else {
            sendBatches(nowMillis);
        }
    }

    /** A fence ends every earlier sequence too, so it covers only a prefix in which no record is still being sent. */
    private void advanceFence(long nowMillis) {
        ClientOptions options = context.options();
        fenceThrough = Math.max(fenceThrough, window.getFirstSequence() - 1);
        while (fenceThrough + 1 < window.getEndSequence()) {
            RecordWindow.Slot slot = window.get(fenceThrough + 1);
            if (slot == Marker.UNSENT) {
                PendingRecord blocked = window.findPending(fenceThrough + 1);
                if (blocked == null
                        || (epoch.isOpen()
                                && !awaitTime(blocked.sendMillis() + options.getUnsentTimeoutMillis(), nowMillis))) {
                    return;
                }
                fenceThrough = blocked.id().sequence() - 1;
            } else if (slot instanceof PendingRecord record
                    && record.refusal() == null
                    && !epoch.isFenced()
                    && !isResolveDue(record, nowMillis)) {
                return;
            } else {
                fenceThrough++;
            }
        }
    }

    /** A Resolve could overtake the appends in flight, so it waits for their replies. */
    private boolean isResolveDue(PendingRecord record, long nowMillis) {
        long resolveMillis = record.sendMillis() + context.options().getResolveAfterMillis();
        if (!inFlight.isEmpty()) {
            return false;
        }
        if (!stalled) {
            return nowMillis >= getDeadlineMillis(record);
        }
        // A Resolve that waits for its turn is extended then, so the further records need no timer.
        return fenceThrough >= window.getFirstSequence()
                ? nowMillis >= resolveMillis
                : awaitTime(resolveMillis, nowMillis);
    }

    private long getDeadlineMillis(PendingRecord record) {
        return record.sendMillis() + context.options().deadlineMillis();
    }

    /** Reports a limited number per run, so that a long backlog does not exceed the scheduler's slice. */
    private void reportUnknownRecords(long nowMillis) {
        long timeoutMillis = context.options().requestTimeoutMillis();
        for (int count = 0; count < RecordBatch.MAX_RECORDS; count++) {
            PendingRecord record = outcomes.findUnreported();
            if (record == null) {
                return;
            }
            long deadlineMillis = getDeadlineMillis(record);
            // The records that are nearly due follow the first, so a backlog does not set a timer for each.
            long waitMillis = count == 0 ? timeoutMillis : timeoutMillis - timeoutMillis / UNKNOWN_GROUPS_PER_TIMEOUT;
            if ((!stalled && nowMillis < deadlineMillis) || !awaitTime(deadlineMillis + waitMillis, nowMillis)) {
                return;
            }
            outcomes.reportUnknown(record, getLastCause(getQueue(record.id().sequence())));
        }
        schedule();
    }

    /** An Append follows a Resolve without waiting for its reply, for which the leader may have to read old verdicts. */
    private void sendBatches(long nowMillis) {
        int earlierRecords = inFlightRecords;
        nextSequence = Math.max(nextSequence, window.getFirstSequence());
        while (inFlightBytes < inFlightLimitBytes) {
            while (window.get(nextSequence) == Marker.SETTLED) {
                nextSequence++;
            }
            boolean isFenced = nextSequence <= fenceThrough;
            long queuedCount = window.getEndSequence() - nextSequence;
            if (!isFenced
                    && (queuedCount * IN_FLIGHT_TO_BATCH_RATIO <= earlierRecords
                            || !isSendable(nextSequence, nowMillis))) {
                return;
            }
            SendQueue queue = getQueue(nextSequence);
            NodeLink link = selectLink(queue, nowMillis);
            if (link == null) {
                return;
            }
            if (isFenced) {
                sendResolve(queue, link, nowMillis);
            } else {
                sendAppend(queue, link, nowMillis);
            }
        }
    }

    private SendQueue getQueue(long sequence) {
        SendQueue queue = route.getQueue(sequence <= fenceThrough ? CallClass.FENCE : CallClass.APPEND);
        return isRefused ? queue.getRefusedCallQueue() : queue;
    }

    private void sendResolve(SendQueue queue, NodeLink link, long nowMillis) {
        int count = (int) Math.min(fenceThrough - nextSequence + 1, RecordBatch.MAX_RECORDS);
        while (window.get(nextSequence + count - 1) == Marker.SETTLED) {
            count--;
        }
        transmit(
                new Command.Resolve(epoch.getSessionId(), nextSequence, count),
                new Batch(queue, link, nowMillis, nextSequence, count, 0));
    }

    private void sendAppend(SendQueue queue, NodeLink link, long nowMillis) {
        int maxBytes = link.getWindow(CallClass.APPEND).getMaxBatchBytes();
        List<PendingRecord> records =
                new ArrayList<>((int) Math.min(window.getEndSequence() - nextSequence, RecordBatch.CUT_RECORD_COUNT));
        int byteCount = 0;
        while (records.size() < RecordBatch.CUT_RECORD_COUNT
                && window.get(nextSequence + records.size()) instanceof PendingRecord record
                && isSendable(nextSequence + records.size(), nowMillis)
                && (records.isEmpty() || byteCount + record.getEncodedBytes() <= maxBytes)) {
            records.add(record);
            byteCount += record.getEncodedBytes();
        }
        transmit(
                new Command.Append(RecordBatch.encode(epoch.getSessionId(), nextSequence, records)),
                new Batch(queue, link, nowMillis, nextSequence, records.size(), byteCount));
    }

    private boolean isSendable(long sequence, long nowMillis) {
        return window.get(sequence) instanceof PendingRecord record
                && record.refusal() == null
                && nowMillis < getDeadlineMillis(record);
    }

    /** Returns the link for the next batch, or null to wait. With batches in flight, the session waits for their replies or a larger window. */
    private @Nullable NodeLink selectLink(SendQueue queue, long nowMillis) {
        Batch last = inFlight.peekLast();
        if (last != null) {
            boolean canSend = (last.isResolve() || queue.isEmpty())
                    && !queue.isAwaitingProbe(nowMillis)
                    // A session that goes through a follower drains its batches, and then returns to the leader.
                    && context.router().canContinueOn(route, last.link)
                    && awaitBackoff(nowMillis);
            if (canSend && !queue.fitsWindow(last.link)) {
                windowEntry = last.link.getWindow(queue.callClass).blockedTasks.add(this, false);
                return null;
            }
            return canSend ? last.link : null;
        }
        NodeLink link = acquireLink(queue, nowMillis);
        if (link == null && !stalled) {
            stalled = true;
            schedule();
        }
        return link;
    }

    private void transmit(Request request, Batch batch) {
        inFlight.add(batch);
        nextSequence = batch.getEndSequence();
        inFlightRecords += batch.getRecordCount();
        inFlightBytes += batch.byteCount;
        context.router().send(request, batch, batch.getRecordCount());
    }

    /** Retires the batches from {@code fromSequence} on, so that they are sent again. Their verdicts still count. */
    private void rewind(long fromSequence) {
        while (!inFlight.isEmpty() && inFlight.getLast().firstSequence >= fromSequence) {
            Batch batch = inFlight.removeLast();
            batch.retire();
            nextSequence = batch.firstSequence;
        }
    }

    private void onSuccess(Batch batch, Reply reply) {
        if (batch.isLive()) {
            inFlight.remove(batch);
            batch.retire();
            recordSuccess();
            stalled = false;
            isRefused = false;
        }

        inFlightLimitBytes += batch.byteCount;
        schedule();
        if (reply instanceof Reply.Verdicts verdicts) {
            if (verdicts.sessionClosed()) {
                epoch.onFenced();
            }
            outcomes.reportVerdicts(batch.firstSequence, verdicts);
        } else {
            outcomes.reportApplied(batch.firstSequence, batch.count, (Reply.Applied) reply);
        }
        while (!inFlight.isEmpty() && inFlight.element().getEndSequence() <= window.getFirstSequence()) {
            inFlight.remove().retire();
        }
    }

    private void onFailure(Batch batch, Reply.Failure failure) {
        ErrorCode code = failure.code();
        FailureDetails.RefusedSequences refused = failure.getRefusedSequences();

        rewind(batch.firstSequence);
        // These two say nothing against the earlier appends; after OUT_OF_ORDER one of them was lost.
        boolean keepsEarlierAppends = code == ErrorCode.OVERLOADED || code == ErrorCode.STATE_FULL;
        while (!keepsEarlierAppends
                && !inFlight.isEmpty()
                && !inFlight.getLast().isResolve()) {
            rewind(inFlight.getLast().firstSequence);
        }
        stalled = true;
        isRefused |= Replies.isSelectiveRefusal(failure);
        inFlightLimitBytes = SendWindow.MAX_BATCH_BYTES;
        if (code == ErrorCode.STATE_FULL) {
            // The leader works, and accepts the records around the refused ones.
            outcomes.markRefused(
                    batch.firstSequence + refused.leadingCount(),
                    batch.getEndSequence() - refused.trailingCount(),
                    failure);
            schedule();
            return;
        }
        recordFailure(batch, failure);
        if (!batch.isResolve()) {
            outcomes.onAppendFailed(failure);
        }
        if (code == ErrorCode.FENCED) {
            epoch.onFenced();
        } else if (code == ErrorCode.HISTORY_LOST) {
            epoch.onHistoryLost(route.shard, failure);
            outcomes.reportFailure(
                    batch.firstSequence + refused.leadingCount(), batch.count - refused.leadingCount(), failure, false);
        } else if (!code.isRetriable()) {
            outcomes.reportFailure(batch.firstSequence, batch.count, failure, !batch.isResolve());
        }
    }

    /** An Append of consecutive sequences, or a Resolve of them if {@code byteCount} is 0. */
    private final class Batch extends Attempt {
        final long firstSequence;
        final int count;
        final int byteCount;

        Batch(SendQueue queue, NodeLink link, long sentMillis, long firstSequence, int count, int byteCount) {
            super(queue, link, sentMillis);
            this.firstSequence = firstSequence;
            this.count = count;
            this.byteCount = byteCount;
        }

        boolean isResolve() {
            return byteCount == 0;
        }

        long getEndSequence() {
            return firstSequence + count;
        }

        int getRecordCount() {
            return isResolve() ? 0 : count;
        }

        @Override
        void retire() {
            super.retire();
            inFlightRecords -= getRecordCount();
            inFlightBytes -= byteCount;
        }

        @Override
        void handleReply(Reply reply) {
            if (!(reply instanceof Reply.Failure failure)) {
                onSuccess(this, reply);
            } else if (isLive()) {
                onFailure(this, failure);
            }
        }

        @Override
        void reroute() {
            rewind(0);
            stalled = true;
            resumeAtLeader();
        }
    }
}
