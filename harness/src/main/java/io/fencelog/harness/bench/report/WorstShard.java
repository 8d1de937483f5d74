package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.context.LatencyRecorder;
import io.fencelog.harness.bench.context.ShardWaits;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * The shard with the highest p99 after the warm-up. A refused transfer ranks as an endless wait, so a shard that has over 1% of
 * them is worse than any other.
 */
public record WorstShard(int shard, long committed, long refused, double p50Ms, double p99Ms, double maxMs) {
    private static final double MAX_REFUSED_SHARE = 0.01;

    /** {@code maxMs} is the longest wait on any shard, which is known more precisely than a shard's. */
    static WorstShard select(List<ShardWaits> shards, double maxMs) {
        return IntStream.range(0, shards.size())
                .mapToObj(shard -> of(shard, shards.get(shard), maxMs))
                .max(Comparator.comparingDouble(WorstShard::computeExcessRefusals)
                        .thenComparingDouble(WorstShard::p99Ms))
                .orElseThrow();
    }

    private static WorstShard of(int shard, ShardWaits waits, double maxMs) {
        DoubleUnaryOperator toMillis =
                percentile -> Math.min(maxMs, LatencyRecorder.getMillis(waits.histogram(), percentile));
        return new WorstShard(
                shard,
                waits.histogram().getTotalCount(),
                waits.refusedCount().sum(),
                toMillis.applyAsDouble(50),
                toMillis.applyAsDouble(99),
                toMillis.applyAsDouble(100));
    }

    private double computeExcessRefusals() {
        return Math.max(0, (double) refused / Math.max(1, committed + refused) - MAX_REFUSED_SHARE);
    }
}
