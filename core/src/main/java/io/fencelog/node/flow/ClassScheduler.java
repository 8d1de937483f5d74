package io.fencelog.node.flow;

import io.fencelog.protocol.CallClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.DoubleSupplier;

/** Divides the time, the {@link Budget} and the memory of one {@link CallClass} among the senders, which take turns. */
final class ClassScheduler {
    private static final int TURN_BYTES = 32 << 10;
    private static final long WAIT_WINDOW_NANOS = 1_000_000_000;

    /** Larger calls use no slot, since one for each shard would be a multiple of the budget. */
    private static final int MAX_SLOT_CALL_BYTES = Budget.BASE_BYTES / 4;

    final CallClass callClass;
    final Budget budget;

    private final TimeSlice slice;
    private final DoubleSupplier memoryUsage;
    private final long maxHeapBytes;

    /** What a call without a payload counts toward {@link #maxHeapBytes}, which thus bounds the number of calls too. */
    private final long minCallHeapBytes;

    private final Deque<CallQueue> runnableQueues = new ArrayDeque<>();

    /** The queues none of whose calls could start. They keep their turns. */
    private final Deque<CallQueue> blockedQueues = new ArrayDeque<>();

    /** The senders that may be waiting for a larger window. The others get theirs with a reply. */
    private final Set<CallQueue> windowLimitedQueues = new LinkedHashSet<>();

    private final long[] startedBytesBySlot;
    private final int[] callCountsBySlot;
    private final AnswerShares answerShares;

    /** The cost of the calls that started within the budget. The others do not count, or they could starve large calls. */
    private long usedBudgetBytes;

    private long queuedBytes;
    private long heapBytes;
    private boolean isResumeRequested;

    /** The queues with unanswered calls. */
    private int senderCount;

    private long waitWindowStartNanos;
    private long maxWaitMillis;
    private long previousMaxWaitMillis;

    ClassScheduler(
            CallScheduler scheduler,
            CallClass callClass,
            long sliceNanos,
            long maxBudgetBytes,
            DoubleSupplier memoryUsage) {
        this.callClass = callClass;
        this.memoryUsage = memoryUsage;
        budget = new Budget(maxBudgetBytes);
        slice = new TimeSlice(scheduler.time, sliceNanos);
        maxHeapBytes = scheduler.limits.maxWaitingBytes();
        minCallHeapBytes = 1 + (maxHeapBytes - 1) / scheduler.limits.maxWaitingCalls();
        startedBytesBySlot = new long[scheduler.shardCount + 1];
        callCountsBySlot = new int[scheduler.shardCount + 1];
        answerShares = new AnswerShares(scheduler.shardCount + 1);
    }

    /** Returns whether any call left its queue. */
    boolean runSlice() {
        while (isResumeRequested && !blockedQueues.isEmpty()) {
            runnableQueues.addFirst(blockedQueues.removeLast());
        }
        isResumeRequested = false;
        if (runnableQueues.isEmpty()) {
            return false;
        }
        budget.update(slice.start(), memoryUsage.getAsDouble(), queuedBytes, senderCount);
        boolean hasProgress = false;
        boolean isSliceOver = false;
        while (!isSliceOver && !runnableQueues.isEmpty()) {
            CallQueue queue = runnableQueues.remove();
            int turnBytes = 0;
            int callBytes;
            do {
                callBytes = queue.startNextCall();
                turnBytes += callBytes;
                // Later steps copy, apply or encode these bytes.
                slice.chargeNanos(callBytes);
                isSliceOver = callBytes > 0 && slice.isOver();
            } while (callBytes > 0 && turnBytes < TURN_BYTES && !isSliceOver && !queue.isEmpty());
            hasProgress |= turnBytes > 0;
            if (!queue.isEmpty()) {
                (turnBytes > 0 ? runnableQueues : blockedQueues).add(queue);
            }
        }
        slice.finish(hasRunnableCalls());
        return hasProgress;
    }

    void tick(long nowNanos, long queueDelayMicros) {
        budget.adaptToQueueDelay(queueDelayMicros, usedBudgetBytes);
        budget.update(nowNanos, memoryUsage.getAsDouble(), queuedBytes, Math.max(1, senderCount));
        if (!windowLimitedQueues.isEmpty()) {
            windowLimitedQueues.forEach(CallQueue::grantWindow);
            windowLimitedQueues.removeIf(queue -> !queue.isWindowHalfFull());
        }
        // Their calls may have expired, or the budget may have grown.
        resumeBlockedQueues();
        if (nowNanos - waitWindowStartNanos >= WAIT_WINDOW_NANOS) {
            waitWindowStartNanos = nowNanos;
            previousMaxWaitMillis = maxWaitMillis;
            maxWaitMillis = 0;
        }
    }

    FlowStatus getStatus() {
        return new FlowStatus(callClass, budget.getLimitBytes(), Math.max(maxWaitMillis, previousMaxWaitMillis));
    }

    boolean isResumeRequested() {
        return isResumeRequested;
    }

    boolean hasQueuedCalls() {
        return queuedBytes > 0;
    }

    boolean hasRunnableCalls() {
        return isResumeRequested || !runnableQueues.isEmpty();
    }

    /** Adds a queue that was empty. */
    void addQueue(CallQueue queue) {
        runnableQueues.add(queue);
    }

    /** Makes the next slice visit the blocked queues. */
    void resumeBlockedQueues() {
        isResumeRequested = !blockedQueues.isEmpty();
    }

    /** One sender may take half of the memory, and those with less than the mean the rest. Beyond it, each shard has one call. */
    boolean hasMemoryFor(CallQueue queue, int slot) {
        return heapBytes < maxHeapBytes / 2
                || (heapBytes < maxHeapBytes && queue.heapBytes * senderCount < heapBytes)
                || (heapBytes < 2 * maxHeapBytes && callCountsBySlot[slot] == 0);
    }

    /**
     * Beyond the budget, each sender and each shard has an equal share of it, which no other can take. A shard's share grows to its share
     * of the answers, so that it keeps its throughput while the calls of a stalled shard fill the budget. See journal/stalled-shards.md.
     */
    boolean hasBudgetFor(QueuedCall call) {
        long limitBytes = budget.getLimitBytes();
        return usedBudgetBytes < limitBytes
                || (call.queue.startedBytes + call.costBytes) * (senderCount + 1) <= limitBytes
                || (call.costBytes <= MAX_SLOT_CALL_BYTES
                        && startedBytesBySlot[call.slot]
                                < limitBytes
                                        * Math.max(1.0 / startedBytesBySlot.length, answerShares.getShare(call.slot)));
    }

    void onCallSucceeded(QueuedCall call, long durationMillis) {
        budget.recordAnswer(call.costBytes, durationMillis);
        answerShares.recordAnswer(call.slot, call.costBytes, Math.max(Budget.BASE_BYTES, budget.getLimitBytes()));
    }

    void onCallQueued(QueuedCall call) {
        senderCount += call.queue.heapBytes == 0 ? 1 : 0;
        addHeapBytes(call, 1);
        queuedBytes += call.costBytes;
        if (call.queue.isWindowHalfFull()) {
            windowLimitedQueues.add(call.queue);
        }
    }

    void onCallDequeued(QueuedCall call) {
        queuedBytes -= call.costBytes;
        maxWaitMillis = Math.max(maxWaitMillis, (call.startNanos - call.arrivalNanos) / 1_000_000);
        call.usesBudget = usedBudgetBytes < budget.getLimitBytes();
        addStartedBytes(call, call.costBytes);
    }

    void onCallFinished(QueuedCall call) {
        addStartedBytes(call, -call.costBytes);
        addHeapBytes(call, -1);
        senderCount -= call.queue.heapBytes == 0 ? 1 : 0;
        resumeBlockedQueues();
    }

    private void addStartedBytes(QueuedCall call, int byteCount) {
        usedBudgetBytes += call.usesBudget ? byteCount : 0;
        startedBytesBySlot[call.slot] += byteCount;
        call.queue.startedBytes += byteCount;
    }

    private void addHeapBytes(QueuedCall call, int sign) {
        long byteCount = sign * Math.max(call.payloadBytes, call.requestCount * minCallHeapBytes);
        heapBytes += byteCount;
        call.queue.heapBytes += byteCount;
        callCountsBySlot[call.slot] += sign;
    }
}
