package io.fencelog.harness.chaos;

import io.fencelog.api.Limits;
import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.bench.workload.Workload;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and the size of one scenario.
 *
 * @param scale multiplies the write rate, the accounts and every required size; 1 is full size
 * @param seed selects the load, and the faults of the {@code random} scenario
 * @param durationSeconds the length of the {@code random} scenario
 * @param retentionBytes what each shard retains in the {@code random} scenario; 0 retains all records
 * @param idempotencyKeys the keys of the load's transfers, of which 1% are then repeated and 1% looked up or resolved
 * @param parentDirectory receives the temporary cluster, and the node logs of a failed run
 * @param historyFile where to keep the history, or null
 */
public record ScenarioOptions(
        int nodes,
        int shards,
        double scale,
        long seed,
        int durationSeconds,
        long retentionBytes,
        KeyMode idempotencyKeys,
        Path parentDirectory,
        @Nullable Path historyFile) {
    static final int REPLICA_COUNT = 5;

    public ScenarioOptions {
        Limits.checkRange("nodes", nodes, REPLICA_COUNT, 1000);
        Limits.checkRange("shards", shards, 1, Integer.MAX_VALUE);
        Limits.checkRange("durationSeconds", durationSeconds, 10, Workload.MAX_SECONDS / 2);
        Limits.checkRange("retentionBytes", retentionBytes, 0, Long.MAX_VALUE);
        if (!(scale >= 0.001 && scale <= 1)) {
            throw new IllegalArgumentException("scale=" + scale + " is invalid; expected 0.001 to 1");
        }
    }

    /** Returns the share of {@code fullSize} that this scale selects, at least 1. */
    int scaleSize(int fullSize) {
        return (int) Math.max(1, Math.round(fullSize * scale));
    }
}
