package io.fencelog.storage;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;

/** Verifies one kind of file of all shards in an endless cycle, one paced step at a time. Event loop only. */
final class Scrubber {
    private final NavigableMap<Integer, DiskShardStore> shards;
    private final Step step;
    private final long intervalMillis;
    private int nextShard = Integer.MIN_VALUE;
    private long lastStepMillis;
    private boolean isRunning;

    /** Verifies the next bytes of a replica. {@code callback} receives whether they were its last. */
    @FunctionalInterface
    interface Step {
        void run(DiskShardStore store, Consumer<Boolean> callback);
    }

    private Scrubber(NavigableMap<Integer, DiskShardStore> shards, long intervalMillis, Step step) {
        this.shards = shards;
        this.intervalMillis = intervalMillis;
        this.step = step;
    }

    /** Snapshots get half of the rate, so that a long history does not delay the check of what a restart needs. Keys get as much again. */
    static List<Scrubber> createAll(NavigableMap<Integer, DiskShardStore> shards, StorageOptions options) {
        if (options.scrubBytesPerSecond() == 0) {
            return List.of();
        }
        long intervalMillis = 2 * 1000L * options.ioBytes() / options.scrubBytesPerSecond();
        return List.of(
                new Scrubber(shards, intervalMillis, DiskShardStore::scrubSnapshot),
                new Scrubber(
                        shards,
                        intervalMillis,
                        (store, callback) -> store.getKeyIndex().scrubNext(callback)),
                new Scrubber(shards, intervalMillis, (store, callback) -> store.history.reader.scrub(callback)));
    }

    /** {@code share} is the fraction of the full rate. */
    void tick(long nowMillis, double share) {
        if (isRunning || shards.isEmpty() || nowMillis - lastStepMillis < intervalMillis / share) {
            return;
        }
        Map.Entry<Integer, DiskShardStore> shard =
                Objects.requireNonNullElse(shards.ceilingEntry(nextShard), shards.firstEntry());
        isRunning = true;
        lastStepMillis = nowMillis;
        step.run(shard.getValue(), isComplete -> {
            isRunning = false;
            nextShard = shard.getKey() + (isComplete ? 1 : 0);
        });
    }
}
