package io.fencelog.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@link ShardBacklog}s of one transport. The first shard counts as overloaded only after their sum has kept growing, which neither a burst
 * nor a caller with a bounded number of pending appends can cause. The public methods are thread-safe.
 */
public final class Backlogs {
    /** With the one or two periods before a shard is saturated, this is {@link ClientOptions#getOverloadWaitMillis}. */
    private static final int MIN_GROWTH_PERIOD_COUNT = 6;

    /** The sum grows if it passes its maximum by this factor. That of a bounded caller only approaches its bound. */
    private static final double MIN_GROWTH_FACTOR = 1.02;

    private final ClientOptions options;
    private final Map<Integer, ShardBacklog> backlogsByShard = new ConcurrentHashMap<>();
    private final List<ShardBacklog> overloaded = new ArrayList<>();
    private long periodStartMillis;

    // Both count from the last period in which no shard was saturated.
    private long maxTotalCount;
    private int growthPeriodCount;

    Backlogs(ClientOptions options, long nowMillis) {
        this.options = options;
        periodStartMillis = nowMillis;
    }

    public ShardBacklog getBacklog(int shard) {
        ShardBacklog backlog = backlogsByShard.get(shard);
        return backlog != null ? backlog : backlogsByShard.computeIfAbsent(shard, unused -> new ShardBacklog(options));
    }

    public long getPendingCount() {
        return backlogsByShard.values().stream()
                .mapToLong(ShardBacklog::getPendingCount)
                .sum();
    }

    public List<Integer> listOverloadedShards() {
        return backlogsByShard.keySet().stream()
                .filter(shard -> getBacklog(shard).isOverloaded())
                .sorted()
                .toList();
    }

    void tick(long nowMillis) {
        if (nowMillis - periodStartMillis >= options.getBacklogPeriodMillis()) {
            finishPeriod(nowMillis);
        }
        for (ShardBacklog backlog : overloaded) {
            if (backlog.isOverloaded()) {
                backlog.updateLimit();
            }
        }
    }

    private void finishPeriod(long nowMillis) {
        boolean isAnySaturated = false;
        boolean hasRefusal = false;
        for (ShardBacklog backlog : backlogsByShard.values()) {
            hasRefusal |= backlog.finishPeriod(nowMillis, nowMillis - periodStartMillis) > 0;
            isAnySaturated |= backlog.isSaturated();
        }
        periodStartMillis = nowMillis;
        long totalCount = getPendingCount();
        if (!isAnySaturated) {
            maxTotalCount = totalCount;
            growthPeriodCount = 0;
        } else if (hasRefusal || totalCount > MIN_GROWTH_FACTOR * maxTotalCount) {
            // A full buffer stops the growth of the sum, but not the overload.
            maxTotalCount = Math.max(maxTotalCount, totalCount);
            growthPeriodCount++;
        }
        boolean isAnyOverloaded = !overloaded.isEmpty();
        overloaded.clear();
        for (ShardBacklog backlog : backlogsByShard.values()) {
            if (isAnyOverloaded || growthPeriodCount >= MIN_GROWTH_PERIOD_COUNT) {
                backlog.detectOverload(nowMillis, isAnyOverloaded);
            }
            if (backlog.isOverloaded()) {
                overloaded.add(backlog);
            }
        }
    }
}
