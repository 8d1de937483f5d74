package io.fencelog.client.core;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One transport's appends to one shard that have no outcome yet, and their limit while that shard is overloaded. The public methods
 * are thread-safe; the others belong to the core's thread. See journal/client-overload.md.
 */
public final class ShardBacklog {
    private static final int NO_LIMIT = Integer.MAX_VALUE;

    /** No limit is lower, so a small caller is never refused, and a shard that has recovered can show its rate. */
    private static final int MIN_LIMIT = 64;

    /** The weight of the latest period in a mean rate. */
    private static final double PERIOD_WEIGHT = 0.25;

    /** An overload ends once the offered rate is below this share of the answered one. */
    private static final double RELIEF_RATIO = 0.75;

    /** It also ends after this many periods without a refusal. */
    private static final int RELIEF_PERIOD_COUNT = 4;

    /** The records in flight must pass their maximum by this factor to show that the node's window grows. */
    private static final double WINDOW_GROWTH_FACTOR = 1.2;

    /** After an outage, a shard may be slow for this multiple of its duration, as restarted nodes are. */
    private static final int WARM_UP_FACTOR = 2;

    private final ClientOptions options;
    private final AtomicLong addedCount = new AtomicLong();
    private final AtomicLong removedCount = new AtomicLong();
    private final AtomicInteger periodRefusedCount = new AtomicInteger();
    private volatile int maxPendingCount = NO_LIMIT;

    /** The values of {@link #addedCount} that exceed both {@link #removedCount} and {@link #expiredCount}, oldest first. */
    private final Queue<AddedCountSample> addedCountSamples = new ArrayDeque<>(1);

    /**
     * The first this many appends are too old to be sent, and only await their verdicts. If they counted toward the limit, a shard
     * would get no append after a long outage until it had resolved nearly all of them. See journal/restart-regression.md.
     */
    private volatile long expiredCount;

    /** The records in live attempts. The node's window bounds them, so the limit covers only the others. */
    private int inFlightCount;

    private int periodAnsweredCount;
    private int periodStartCount;

    /** Whether the shard answered less in the last period than was pending at its start. Its rate was then its capacity. */
    private boolean isSaturated;

    private long saturatedMillis;
    private double answeredPerMilli;
    private double offeredPerMilli;
    private int periodsWithoutRefusal;

    // These three count from the last period in which the shard was not saturated.
    private int maxInFlightCount;
    private long outageMillis;
    private boolean hasOutageEnded;

    // The shard does not become overloaded before any of these three times.
    private long outageGraceEndMillis = Long.MIN_VALUE;
    private long windowGraceEndMillis = Long.MIN_VALUE;
    private long refusalGraceEndMillis = Long.MIN_VALUE;

    /** One deadline after the last overload. An earlier outage belongs to the same fault, and gets no grace period. */
    private long faultEndMillis = Long.MIN_VALUE;

    private record AddedCountSample(long timeMillis, long addedCount) {}

    ShardBacklog(ClientOptions options) {
        this.options = options;
    }

    /** Returns whether a new append must be refused. */
    public boolean isFull() {
        return isOverloaded() && addedCount.get() - Math.max(removedCount.get(), expiredCount) >= maxPendingCount;
    }

    public boolean isOverloaded() {
        return maxPendingCount != NO_LIMIT;
    }

    public int getPendingCount() {
        long earlierRemovedCount = removedCount.get();
        return (int) (addedCount.get() - earlierRemovedCount);
    }

    public void addAppend() {
        addedCount.incrementAndGet();
    }

    /** Follows each {@link #addAppend} once, at the append's first outcome. */
    public void removeAppend() {
        removedCount.incrementAndGet();
    }

    /** Counts an append that was refused before it had a request ID. */
    public void addRefusal() {
        periodRefusedCount.incrementAndGet();
    }

    void addInFlightRecords(int recordCount) {
        inFlightCount += recordCount;
    }

    void addAnsweredRecords(int recordCount) {
        periodAnsweredCount += recordCount;
    }

    /** The backlog of a full or closed shard is no overload, and its appends must fail with their real cause. */
    void onSelectiveRefusal(long nowMillis) {
        refusalGraceEndMillis = nowMillis + options.deadlineMillis();
        maxPendingCount = NO_LIMIT;
    }

    /** Returns whether the shard answers the records in flight within one period, so that a further one would not expire in a queue. */
    boolean isAnsweredPromptly() {
        return inFlightCount < answeredPerMilli * options.getBacklogPeriodMillis();
    }

    boolean isSaturated() {
        return isSaturated;
    }

    /** Updates the rates with a period of {@code durationMillis}, and returns the number of appends that it refused. */
    int finishPeriod(long nowMillis, long durationMillis) {
        int refusedCount = periodRefusedCount.getAndSet(0);
        int endCount = getPendingCount();
        updateExpiredCount(nowMillis);
        boolean wasBacklogged = isSaturated || isOverloaded();
        double weight = wasBacklogged ? PERIOD_WEIGHT : 1;
        double offeredCount = Math.max(0, endCount - periodStartCount + periodAnsweredCount) + (double) refusedCount;
        offeredPerMilli += weight * (offeredCount / durationMillis - offeredPerMilli);
        isSaturated = periodAnsweredCount < periodStartCount;
        saturatedMillis = isSaturated ? saturatedMillis + durationMillis : 0;
        if (isOverloaded()) {
            faultEndMillis = nowMillis + options.deadlineMillis();
        }
        boolean isInOutage = updateGracePeriods(nowMillis, durationMillis);
        if (periodAnsweredCount > 0 || (isSaturated && !isInOutage)) {
            answeredPerMilli += weight * ((double) periodAnsweredCount / durationMillis - answeredPerMilli);
        }
        periodsWithoutRefusal = refusedCount > 0 ? 0 : Math.min(periodsWithoutRefusal + 1, RELIEF_PERIOD_COUNT);
        if (periodsWithoutRefusal == RELIEF_PERIOD_COUNT || offeredPerMilli < RELIEF_RATIO * answeredPerMilli) {
            maxPendingCount = NO_LIMIT;
        }
        periodStartCount = endCount;
        periodAnsweredCount = 0;
        return refusedCount;
    }

    /**
     * Sets a limit if the shard falls further behind, and would take too long for its unsent appends.
     *
     * @param isOtherOverloaded if so, a lasting or recurring backlog suffices. Otherwise each shard in turn would delay its appends past their timeout
     */
    void detectOverload(long nowMillis, boolean isOtherOverloaded) {
        boolean isLasting =
                isOtherOverloaded && (saturatedMillis >= options.getOverloadWaitMillis() || nowMillis < faultEndMillis);
        long maxWaitMillis = isLasting ? options.getBacklogPeriodMillis() : options.getOverloadWaitMillis();
        if (!isOverloaded()
                && isSaturated
                && nowMillis >= Math.max(outageGraceEndMillis, refusalGraceEndMillis)
                && (isOtherOverloaded || nowMillis >= windowGraceEndMillis)
                && offeredPerMilli > answeredPerMilli
                && periodStartCount - inFlightCount > Math.max(MIN_LIMIT, answeredPerMilli * maxWaitMillis)) {
            periodsWithoutRefusal = 0;
            updateLimit();
        }
    }

    /** Leaves room for the unsent appends that the shard answers in one period, unless those in flight are late already. */
    void updateLimit() {
        double limit = Math.min(
                inFlightCount + answeredPerMilli * options.getBacklogPeriodMillis(),
                answeredPerMilli * options.getOverloadWaitMillis());
        maxPendingCount = Math.max(MIN_LIMIT, (int) Math.ceil(limit));
    }

    private void updateExpiredCount(long nowMillis) {
        long settledCount = removedCount.get();
        long maxTimeMillis = nowMillis - options.getBacklogExpiryMillis();
        while (!addedCountSamples.isEmpty()
                && (addedCountSamples.element().timeMillis() <= maxTimeMillis
                        || addedCountSamples.element().addedCount() <= settledCount)) {
            expiredCount = addedCountSamples.remove().addedCount();
        }
        if (addedCount.get() > Math.max(settledCount, expiredCount)) {
            addedCountSamples.add(new AddedCountSample(nowMillis, addedCount.get()));
        }
    }

    /**
     * A saturated shard gets a grace period for one outage, and while its window grows. Both end one deadline after it became
     * saturated, so a shard that alternates between stalls and a low rate cannot renew them.
     *
     * @return whether the last period was part of that outage, and so says nothing about the shard's rate
     */
    private boolean updateGracePeriods(long nowMillis, long durationMillis) {
        if (!isSaturated) {
            maxInFlightCount = inFlightCount;
            outageMillis = 0;
            hasOutageEnded = false;
            return false;
        }
        long lastEndMillis = nowMillis - saturatedMillis + options.deadlineMillis();
        if (inFlightCount > WINDOW_GROWTH_FACTOR * maxInFlightCount) {
            maxInFlightCount = inFlightCount;
            windowGraceEndMillis = Math.min(lastEndMillis, nowMillis + options.getWindowGraceMillis());
        }
        if (periodAnsweredCount > 0 || hasOutageEnded || nowMillis < faultEndMillis) {
            hasOutageEnded = outageMillis > 0;
            return false;
        }
        outageMillis += durationMillis;
        hasOutageEnded = outageMillis > options.getMaxOutageMillis();
        outageGraceEndMillis =
                hasOutageEnded ? nowMillis : Math.min(lastEndMillis, nowMillis + WARM_UP_FACTOR * outageMillis);
        return !hasOutageEnded;
    }
}
