package io.fencelog.node.flow;

import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.TimeSource;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;

/** Holds all calls of a node until their class has time and budget for them. */
public final class CallScheduler {
    static final long SLICE_NANOS = 1_000_000;

    /** Each step of a commit may wait for one slice of polls. */
    static final long POLL_SLICE_NANOS = 100_000;

    // The reader thread serves lookups in order of arrival, and its queue is no part of the queue delay.
    private static final long MAX_FENCE_BUDGET_BYTES = 2 << 20;
    private static final long MAX_READ_BUDGET_BYTES = 8 << 20;

    final TimeSource time;
    final LongSupplier clockMillis;
    final CallLimits limits;
    final int shardCount;
    final LargeAppendGate largeAppends;
    final LookupGate lookups;

    private final ClassScheduler fences;
    private final ClassScheduler appends;
    private final ClassScheduler reads;
    private final ClassScheduler polls;
    private Int2ObjectHashMap<AppendTotals> appendTotalsByShard = new Int2ObjectHashMap<>();

    /**
     * @param clockMillis the clock of the node's timeouts
     * @param writeMemoryUsage the used fraction of the memory for writes that are not yet committed, applied and stored
     */
    public CallScheduler(
            TimeSource time,
            LongSupplier clockMillis,
            CallLimits limits,
            int shardCount,
            DoubleSupplier writeMemoryUsage,
            LongSupplier walBacklogBytes) {
        this.time = time;
        this.clockMillis = clockMillis;
        this.limits = limits;
        this.shardCount = shardCount;
        largeAppends = new LargeAppendGate(time, walBacklogBytes);
        lookups = new LookupGate(clockMillis, shardCount + 1);
        fences = new ClassScheduler(this, CallClass.FENCE, SLICE_NANOS, MAX_FENCE_BUDGET_BYTES, () -> 0);
        appends = new ClassScheduler(this, CallClass.APPEND, SLICE_NANOS, limits.maxAppendBytes(), writeMemoryUsage);
        reads = new ClassScheduler(this, CallClass.READ, SLICE_NANOS, MAX_READ_BUDGET_BYTES, () -> 0);
        polls = new ClassScheduler(this, CallClass.POLL, POLL_SLICE_NANOS, Budget.BASE_BYTES, () -> 0);
    }

    /** Returns whether {@code reply} says that a call waited too long in the queue of some node. */
    public static boolean isQueueExpiry(Reply reply) {
        return CallQueue.EXPIRY.equals(reply);
    }

    /** Starts fences, appends and reads, each for one {@link TimeSlice}. */
    public void startCalls() {
        // After an outage, the fences and appends of a connection alternate, and each waits for the previous one.
        long deadlineNanos = time.getMonotonicNanos() + TimeSlice.MAX_NANOS;
        do {
            if (fences.runSlice()) {
                appends.resumeBlockedQueues();
            }
            if (appends.runSlice()) {
                fences.resumeBlockedQueues();
            }
        } while (fences.isResumeRequested() && time.getMonotonicNanos() < deadlineNanos);
        reads.runSlice();
    }

    /** Starts polls for one {@link TimeSlice}, and returns whether there were any. */
    public boolean startPolls() {
        return polls.runSlice();
    }

    /** Returns whether the loop must run another iteration without waiting for input. */
    public boolean hasRunnableCalls() {
        return fences.hasRunnableCalls()
                || appends.hasRunnableCalls()
                || reads.hasRunnableCalls()
                || polls.hasRunnableCalls();
    }

    /** Returns whether appends or reads wait for their turn, so that the size of a budget matters. */
    public boolean hasQueuedCalls() {
        return appends.hasQueuedCalls() || reads.hasQueuedCalls();
    }

    /**
     * Resizes the budgets and windows.
     *
     * @param queueDelayMicros how long work currently waits in this node, apart from its disk
     * @param diskDelayMicros the age of the oldest write that is not durable
     */
    public void tick(long queueDelayMicros, long diskDelayMicros) {
        long nowNanos = time.getMonotonicNanos();
        fences.tick(nowNanos, Math.max(queueDelayMicros, diskDelayMicros));
        appends.tick(nowNanos, Math.max(queueDelayMicros, diskDelayMicros));
        reads.tick(nowNanos, queueDelayMicros);
    }

    /** Sets the shortest and the mean round trip to a majority of the peers, which a call needs however little the node has to do. */
    public void setRoundTripMillis(double minMillis, double meanMillis) {
        lookups.setMinRoundTripMillis(minMillis);
        for (ClassScheduler classScheduler : List.of(fences, appends, reads)) {
            classScheduler.budget.setRoundTripMillis(meanMillis);
        }
    }

    /** Returns the status of each class that has a budget. */
    public List<FlowStatus> getStatus() {
        return List.of(fences.getStatus(), appends.getStatus(), reads.getStatus());
    }

    /** Returns the totals of the appends that have succeeded since the last call, by shard. */
    public Map<Integer, AppendTotals> takeAppendTotals() {
        Map<Integer, AppendTotals> totalsByShard = appendTotalsByShard;
        appendTotalsByShard = new Int2ObjectHashMap<>();
        return totalsByShard;
    }

    void recordAppend(QueuedCall call) {
        // A forwarded call costs nothing in the budget, but loads its leader all the same.
        int costBytes = call.costBytes > 0 ? call.costBytes : CallClass.getCost(call.message.request());
        appendTotalsByShard
                .computeIfAbsent(call.slot, unused -> new AppendTotals())
                .addCall(costBytes, call.startNanos - call.arrivalNanos, time.getMonotonicNanos() - call.startNanos);
    }

    ClassScheduler getClassScheduler(CallClass callClass) {
        return switch (callClass) {
            case FENCE -> fences;
            case APPEND -> appends;
            case READ -> reads;
            case POLL -> polls;
        };
    }
}
