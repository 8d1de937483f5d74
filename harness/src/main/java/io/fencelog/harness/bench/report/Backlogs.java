package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.context.ShardWaits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When the backlogs of the median shard and of the last one ended, in seconds from the start of the load. A shard's backlog ends
 * with its last commit that has taken over 2 s, and at 0 if it had none.
 */
public record Backlogs(double medianEndSecond, double lastEndSecond) {
    /** Returns null unless a shard had a backlog. */
    static @Nullable Backlogs find(List<ShardWaits> shards) {
        double[] endSeconds = shards.stream()
                .mapToDouble(waits -> waits.backlogEndSecond().get())
                .sorted()
                .toArray();
        double lastEndSecond = endSeconds[endSeconds.length - 1];
        return lastEndSecond == 0 ? null : new Backlogs(endSeconds[(endSeconds.length - 1) / 2], lastEndSecond);
    }
}
