package io.fencelog.node.flow;

import io.fencelog.protocol.CallClass;

/**
 * Sizes the budget of one {@link CallClass} and the window of its senders. The budget is a base plus what the node
 * answers in {@link #TARGET_DELAY_NANOS}, so by Little's law a call spends little more than that in a saturated node. The
 * base grows while the node's queue is short, since its calls then wait for the network.
 *
 * <p>Like a congestion window, the budget also covers what the node answers in {@link #TARGET_ROUND_TRIPS}. It thus
 * grows while that raises the throughput, and stops when calls take longer instead. See journal/flow-control.md and journal/budget-follows-throughput.md.
 */
final class Budget {
    /** Carries the peak rate of five nodes at a commit latency of about 200 ms. */
    static final int BASE_BYTES = CallClass.INITIAL_WINDOW_BYTES / 2;

    static final long TARGET_DELAY_NANOS = 20_000_000;

    /** Half of a call's expiry, so that a call which starts late still has an answer in time. */
    private static final long MAX_PIPELINE_NANOS = CallQueue.EXPIRY_MILLIS * 1_000_000 / 2;

    /** A forwarded call needs three round trips, and batches form while it waits as long again. */
    private static final int TARGET_ROUND_TRIPS = 6;

    /** A window grows this much slower than it shrinks, because its effect shows only after a round trip. */
    private static final int GROWTH_DIVISOR = 5;

    /** The mean queue delay at which {@link #multiplier} is constant. */
    private static final double NEUTRAL_QUEUE_DELAY_MICROS = 4000;

    /** Slower calls tolerate a queue delay of this fraction of their duration, since they mostly wait for something else. */
    private static final int DURATION_DIVISOR = 8;

    /** Under a backlog, the queue holds about what the node answers in this time, a quarter of a call's expiry. */
    private static final double MAX_QUEUE_NANOS = CallQueue.EXPIRY_MILLIS * 1e6 / 4;

    /** A shorter queue is one iteration's input, and says nothing about what the node can answer. */
    private static final int MIN_BACKLOG_BYTES = BASE_BYTES / 8;

    /** A queue is empty at times although its senders have a backlog. */
    private static final long BACKLOG_MEMORY_NANOS = 1_000_000_000;

    private static final int AVERAGED_CALL_COUNT = 256;
    private static final double STEP_PER_TICK = 0.1;

    private final long maxBytes;
    private double pipelineNanos = TARGET_DELAY_NANOS;

    /** What the node has answered in {@link #pipelineNanos}. */
    private double pipelineBytes;

    /** What the node has answered in {@link #MAX_QUEUE_NANOS}. */
    private double drainedBytes;

    private long backlogEndNanos = Long.MIN_VALUE;

    private double multiplier = 1;
    private double answeredBytes;
    private double meanDurationMillis;
    private long updateNanos;
    private long limitBytes;
    private double windowBytes = CallClass.INITIAL_WINDOW_BYTES;

    Budget(long maxBytes) {
        this.maxBytes = maxBytes;
        limitBytes = Math.min(BASE_BYTES, maxBytes);
    }

    void recordAnswer(int costBytes, long durationMillis) {
        answeredBytes += costBytes;
        pipelineBytes += costBytes;
        drainedBytes += costBytes;
        meanDurationMillis += (durationMillis - meanDurationMillis) / AVERAGED_CALL_COUNT;
    }

    /** {@code roundTripMillis} must include no wait behind calls, or a larger budget would raise its own target. */
    void setRoundTripMillis(double roundTripMillis) {
        pipelineNanos =
                Math.max(TARGET_DELAY_NANOS, Math.min(TARGET_ROUND_TRIPS * roundTripMillis * 1e6, MAX_PIPELINE_NANOS));
    }

    /** Called at each tick. An unused budget does not grow, or a sudden backlog would start all at once. */
    void adaptToQueueDelay(long queueDelayMicros, long usedBytes) {
        boolean isNeeded = 2 * usedBytes >= limitBytes && BASE_BYTES * multiplier < maxBytes;
        multiplier *= isNeeded ? 1 + STEP_PER_TICK : 1 - STEP_PER_TICK;
        double neutralMicros = Math.max(NEUTRAL_QUEUE_DELAY_MICROS, 1000 * meanDurationMillis / DURATION_DIVISOR);
        multiplier = Math.max(1, multiplier / (1 + STEP_PER_TICK * queueDelayMicros / neutralMicros));
    }

    /**
     * @param memoryUsage the used fraction of the memory that started calls fill; from a half on, it shrinks the budget
     * @param queuedBytes the cost of the calls that have not started
     * @param senderCount the senders with unanswered calls, at least 1
     */
    void update(long nowNanos, double memoryUsage, long queuedBytes, int senderCount) {
        double elapsedDelays = (double) (nowNanos - updateNanos) / TARGET_DELAY_NANOS;
        answeredBytes /= 1 + elapsedDelays;
        pipelineBytes /= 1 + (nowNanos - updateNanos) / pipelineNanos;
        drainedBytes /= 1 + (nowNanos - updateNanos) / MAX_QUEUE_NANOS;
        updateNanos = nowNanos;
        long maxQueuedBytes = limitToMemory(BASE_BYTES * multiplier + answeredBytes, memoryUsage);
        limitBytes = Math.max(maxQueuedBytes, limitToMemory(pipelineBytes, memoryUsage));
        if (queuedBytes > MIN_BACKLOG_BYTES) {
            backlogEndNanos = nowNanos + BACKLOG_MEMORY_NANOS;
        }
        if (nowNanos < backlogEndNanos) {
            // A granted window can be a quarter below the current one, and must still fill the budget.
            maxQueuedBytes =
                    Math.min(maxQueuedBytes, Math.max(limitBytes / 3, MIN_BACKLOG_BYTES + (long) drainedBytes));
        }
        // Full windows hold the started calls, and queued ones to follow them. Round trips add none of the latter.
        double totalBytes = (double) (limitBytes + maxQueuedBytes);
        double nextBytes = queuedBytes > maxQueuedBytes
                ? windowBytes / (1 + elapsedDelays)
                : windowBytes * (1 + elapsedDelays / GROWTH_DIVISOR);
        windowBytes =
                Math.max(Math.max(CallClass.SLOT_BYTES, totalBytes / senderCount), Math.min(nextBytes, totalBytes));
    }

    private long limitToMemory(double desiredBytes, double memoryUsage) {
        return Math.max(1, (long) (Math.min(desiredBytes, (double) maxBytes) * Math.min(1, 2 * (1 - memoryUsage))));
    }

    /** Returns the cost of started calls at which further ones wait. */
    long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the cost of unanswered calls at which a sender waits. */
    int getWindowBytes() {
        return (int) windowBytes;
    }
}
