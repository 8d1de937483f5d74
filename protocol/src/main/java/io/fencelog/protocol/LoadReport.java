package io.fencelog.protocol;

import java.util.List;

/**
 * The part of a heartbeat that reports the recent appends to the shards that its sender leads.
 *
 * @param queueWaitMicros the mean wait of an append before it started
 * @param serviceDelayMicros the mean time from its start to its reply, less what the distance to the followers explains
 * @param loopDelayMicros the mean delay of the ticks of the sender's event loop
 * @param requestedShard the one shard whose leadership the sender accepts, or {@link #ANY_SHARD} or {@link #NO_SHARD}
 * @param rates the shards that the sender leads, except the idle ones
 */
public record LoadReport(
        int queueWaitMicros, int serviceDelayMicros, int loopDelayMicros, int requestedShard, List<ShardRate> rates) {
    public static final int ANY_SHARD = Integer.MAX_VALUE;
    public static final int NO_SHARD = Integer.MIN_VALUE;

    /** The report of a node that leads no shard and accepts any. */
    public static final LoadReport IDLE = new LoadReport(0, 0, 0, ANY_SHARD, List.of());

    /** The appends that one shard answers, by {@link CallClass#getCost}. */
    public record ShardRate(int shard, long bytesPerSecond) {}

    public boolean acceptsShard(int shard) {
        return requestedShard == ANY_SHARD || requestedShard == shard;
    }

    /** Returns the sum of {@link #rates}. */
    public long getTotalRate() {
        long totalRate = 0;
        for (ShardRate rate : rates) {
            totalRate += rate.bytesPerSecond();
        }
        return totalRate;
    }
}
