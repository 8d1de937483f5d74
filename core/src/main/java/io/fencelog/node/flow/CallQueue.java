package io.fencelog.node.flow;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.StageTimer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/** The calls of one sender and class that have not started. Each shard's stay in order, and the shards take turns. */
final class CallQueue {
    /** Half of the default request timeout. The caller of an older call would time out before it had the answer. */
    static final long EXPIRY_MILLIS = 1000;

    /** A subscriber's page while other polls wait. It takes about one slice to send. */
    static final int CONTENDED_PAGE_BYTES = 80 << 10;

    static final Reply EXPIRY = new Reply.Failure(
            ErrorCode.UNAVAILABLE,
            "the call was not executed, because it waited in the node's queue for " + EXPIRY_MILLIS + " ms");

    // This sender's part of the totals in ClassScheduler, which maintains both.
    long heapBytes;
    long startedBytes;

    private final CallScheduler scheduler;
    private final ClassScheduler classScheduler;
    private final CallSource source;
    private final Int2ObjectHashMap<Queue<QueuedCall>> callsBySlot = new Int2ObjectHashMap<>();

    /** The values of {@link #callsBySlot} that are not empty, in the order of their turns. */
    private final Queue<Queue<QueuedCall>> turns = new ArrayDeque<>();

    private long unansweredBytes;
    private int grantedWindowBytes = CallClass.INITIAL_WINDOW_BYTES;

    CallQueue(CallScheduler scheduler, CallClass callClass, CallSource source) {
        this.scheduler = scheduler;
        this.source = source;
        classScheduler = scheduler.getClassScheduler(callClass);
    }

    void addCall(QueuedCall call) {
        call.arrivalNanos = scheduler.time.getMonotonicNanos();
        call.timer = source.endpoint.startTimer(call.message.request());
        unansweredBytes += call.costBytes;
        classScheduler.onCallQueued(call);
        Queue<QueuedCall> calls = callsBySlot.computeIfAbsent(call.slot, unused -> new ArrayDeque<>(2));
        if (calls.isEmpty()) {
            if (turns.isEmpty()) {
                classScheduler.addQueue(this);
            } else {
                classScheduler.resumeBlockedQueues();
            }
            turns.add(calls);
        }
        calls.add(call);
    }

    /** Starts or drops one call, and returns its size. Returns 0 if every call has to wait. */
    int startNextCall() {
        for (int remainingCount = turns.size(); remainingCount > 0; remainingCount--) {
            Queue<QueuedCall> calls = turns.remove();
            QueuedCall call = calls.element();
            long nowMillis = scheduler.clockMillis.getAsLong();
            boolean isExpired = source.isClosed() || nowMillis - call.arrivalMillis > EXPIRY_MILLIS;
            if (!isExpired && !tryAdmit(call)) {
                turns.add(calls);
                continue;
            }
            calls.remove();
            if (!calls.isEmpty()) {
                turns.add(calls);
            }
            call.startMillis = nowMillis;
            call.startNanos = scheduler.time.getMonotonicNanos();
            call.timer.endStage(StageTimer.Stage.QUEUE);
            classScheduler.onCallDequeued(call);
            scheduler.lookups.countCall(call, 1);
            if (isExpired) {
                finishCall(call, EXPIRY);
                return CallClass.CALL_BYTES;
            }
            source.endpoint.executeCall(
                    call.message.callId(), call.message.shard(), limitPage(call.message.request()), call);
            return Math.max(call.costBytes, CallClass.CALL_BYTES + call.payloadBytes);
        }
        return 0;
    }

    void finishCall(QueuedCall call, Reply reply) {
        call.timer.endStage(StageTimer.Stage.EXECUTION);
        classScheduler.onCallFinished(call);
        scheduler.lookups.countCall(call, -1);
        if (!(reply instanceof Reply.Failure)) {
            classScheduler.onCallSucceeded(call, scheduler.clockMillis.getAsLong() - call.startMillis);
            if (classScheduler.callClass == CallClass.APPEND) {
                scheduler.recordAppend(call);
            }
        }
        unansweredBytes -= call.costBytes;
        grantWindow();
        source.finishCall(call.message, reply);
    }

    /** Sends the current window if it differs enough from the last one to be worth a message. */
    void grantWindow() {
        int windowBytes = classScheduler.budget.getWindowBytes();
        if (Math.abs(windowBytes - grantedWindowBytes) > grantedWindowBytes / 4) {
            grantedWindowBytes = windowBytes;
            source.endpoint.sendWindow(classScheduler.callClass, windowBytes);
        }
    }

    boolean isWindowHalfFull() {
        return 2 * unansweredBytes >= grantedWindowBytes;
    }

    boolean isEmpty() {
        return turns.isEmpty();
    }

    /** Returns whether a call of the same shard that arrived before {@code call} is queued here. */
    boolean hasEarlierCall(QueuedCall call) {
        Queue<QueuedCall> calls = callsBySlot.get(call.slot);
        return calls != null && !calls.isEmpty() && calls.element().arrivalIndex < call.arrivalIndex;
    }

    /** Returns whether {@code call} is an append of a session, and a Resolve of its shard and session that arrived before it is queued here. */
    private boolean hasEarlierResolve(QueuedCall call) {
        if (!hasEarlierCall(call)
                || !(call.message.request() instanceof Command.Append append)
                || append.settlesKey()) {
            return false;
        }
        for (QueuedCall fence : Objects.requireNonNull(callsBySlot.get(call.slot))) {
            if (fence.message.request() instanceof Command.Resolve resolve
                    && RecordBatch.matchesSession(append.batch(), resolve.session())) {
                return fence.arrivalIndex < call.arrivalIndex;
            }
        }
        return false;
    }

    private boolean tryAdmit(QueuedCall call) {
        return classScheduler.hasBudgetFor(call)
                && scheduler.lookups.canStart(call)
                && switch (classScheduler.callClass) {
                    // A fence that overtook an append of its connection would turn it into never.
                    case FENCE -> !source.getQueue(CallClass.APPEND).hasEarlierCall(call);
                    // An append that overtook its session's Resolve would be refused as OUT_OF_ORDER.
                    case APPEND ->
                        !source.getQueue(CallClass.FENCE).hasEarlierResolve(call)
                                && scheduler.largeAppends.tryPass(call.costBytes);
                    case READ, POLL -> true;
                };
    }

    private Request limitPage(Request request) {
        if (!(request instanceof Request.Read read)) {
            return request;
        }
        int maxBytes = Math.min(read.maxBytes(), scheduler.limits.reads().maxPageBytes());
        if (classScheduler.callClass == CallClass.POLL && (!isEmpty() || classScheduler.hasRunnableCalls())) {
            maxBytes = Math.min(maxBytes, CONTENDED_PAGE_BYTES);
        }
        return new Request.Read(
                read.fromOffset(), read.maxRecords(), maxBytes, read.waitMillis(), read.generation(), read.session());
    }
}
