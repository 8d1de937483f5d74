package io.fencelog.client.core;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One transport's appends to one shard that have no outcome yet, and their limit while that shard is overloaded. The public methods
 * are thread-safe; the others belong to the core's thread. See journal/client-overload.md.
 */
public final class ShardBacklog {
    private static final int NO_LIMIT = Integer.MAX_VALUE;
    private static final long NO_SLOWDOWN = Long.MIN_VALUE;

    /** The weight of the latest period in a mean rate. */
    private static final double PERIOD_WEIGHT = 0.25;

    /** An overload ends once the offered rate is below this share of the answered one. */
    private static final double RELIEF_RATIO = 0.75;

    /** It also ends after this many periods without a refusal. */
    private static final int RELIEF_PERIOD_COUNT = 4;

    /** A rate below this share of a recent one shows a fault, unless the load exceeds that recent rate by the inverse. */
    private static final double SLOWDOWN_RATIO = 0.75;

    private final ClientOptions options;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final AtomicInteger periodRefusedCount = new AtomicInteger();
    private volatile int maxPendingCount = NO_LIMIT;

    /** The records in live attempts. The node's window bounds them, so the limit covers only the others. */
    private int inFlightCount;

    private int periodAnsweredCount;
    private int periodStartCount;

    /** Whether the shard answered less in the last period than was pending at its start. Its rate was then its capacity. */
    private boolean isSaturated;

    private long saturatedMillis;
    private double answeredPerMilli;
    private double offeredPerMilli;
    /** The highest {@link #answeredPerMilli}. It expires one deadline after the last rate near it. */
    private double peakPerMilli;

    private long peakEndMillis;

    /** One deadline after the rate first fell below the peak since the shard became saturated. */
    private long slowdownEndMillis = NO_SLOWDOWN;

    private long silentMillis;
    private int periodsWithoutRefusal;
    private long graceEndMillis = Long.MIN_VALUE;

    ShardBacklog(ClientOptions options) {
        this.options = options;
    }

    /** Returns whether a new append must be refused. */
    public boolean isFull() {
        return pendingCount.get() >= maxPendingCount;
    }

    public boolean isOverloaded() {
        return maxPendingCount != NO_LIMIT;
    }

    public int getPendingCount() {
        return pendingCount.get();
    }

    public void addAppend() {
        pendingCount.incrementAndGet();
    }

    /** Follows each {@link #addAppend} once, at the append's first outcome. */
    public void removeAppend() {
        pendingCount.decrementAndGet();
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
        startGracePeriod(nowMillis);
        maxPendingCount = NO_LIMIT;
    }

    boolean isSaturated() {
        return isSaturated;
    }

    /** Updates the rates with a period of {@code durationMillis}, and returns the number of appends that it refused. */
    int finishPeriod(long nowMillis, long durationMillis) {
        int refusedCount = periodRefusedCount.getAndSet(0);
        int endCount = pendingCount.get();
        boolean wasBacklogged = isSaturated || isOverloaded();
        double weight = wasBacklogged ? PERIOD_WEIGHT : 1;
        double offeredCount = Math.max(0, endCount - periodStartCount + periodAnsweredCount) + (double) refusedCount;
        offeredPerMilli += weight * (offeredCount / durationMillis - offeredPerMilli);
        isSaturated = periodAnsweredCount < periodStartCount;
        saturatedMillis = isSaturated ? saturatedMillis + durationMillis : 0;
        if (periodAnsweredCount > 0) {
            answeredPerMilli += weight * ((double) periodAnsweredCount / durationMillis - answeredPerMilli);
        }
        updatePeak(nowMillis);
        silentMillis = isSaturated && periodAnsweredCount == 0 ? silentMillis + durationMillis : 0;
        if (2 * silentMillis >= options.getOverloadWaitMillis()) {
            startGracePeriod(nowMillis);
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
     * Sets a limit if the shard answers, falls further behind, and would take too long for its unsent appends.
     *
     * @param isOtherOverloaded if so, a lasting backlog suffices. Otherwise each shard in turn would delay its appends past their timeout
     */
    void detectOverload(long nowMillis, boolean isOtherOverloaded) {
        boolean isLasting = isOtherOverloaded && saturatedMillis >= options.getOverloadWaitMillis();
        long maxWaitMillis = isLasting ? options.getBacklogPeriodMillis() : options.getOverloadWaitMillis();
        if (!isOverloaded()
                && isSaturated
                && silentMillis == 0
                && nowMillis >= graceEndMillis
                && (isLasting || !hasSlowedDown(nowMillis))
                && offeredPerMilli > answeredPerMilli
                && periodStartCount - inFlightCount > answeredPerMilli * maxWaitMillis) {
            periodsWithoutRefusal = 0;
            updateLimit();
        }
    }

    /** Leaves room for the unsent appends that the shard answers in one period. */
    void updateLimit() {
        maxPendingCount = inFlightCount + (int) Math.ceil(answeredPerMilli * options.getBacklogPeriodMillis());
    }

    /** Returns whether the backlog comes from a fall of the shard's rate, as after a rise of its round trip, and not from more load. */
    private boolean hasSlowedDown(long nowMillis) {
        return nowMillis < slowdownEndMillis && SLOWDOWN_RATIO * offeredPerMilli < peakPerMilli;
    }

    private void updatePeak(long nowMillis) {
        boolean isNearPeak = answeredPerMilli >= SLOWDOWN_RATIO * peakPerMilli;
        if (!isSaturated) {
            slowdownEndMillis = NO_SLOWDOWN;
        } else if (!isNearPeak && slowdownEndMillis == NO_SLOWDOWN) {
            slowdownEndMillis = peakEndMillis;
        }
        if (isNearPeak || nowMillis >= peakEndMillis) {
            peakPerMilli = isNearPeak ? Math.max(peakPerMilli, answeredPerMilli) : answeredPerMilli;
            peakEndMillis = nowMillis + options.deadlineMillis();
        }
    }

    /** After an outage, the shard gets one deadline to warm up and to drain what the outage has left. */
    private void startGracePeriod(long nowMillis) {
        graceEndMillis = nowMillis + options.deadlineMillis();
    }
}
