package io.fencelog.storage;

import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.StorageContext;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;

/** Verifies one kind of file of all shards in an endless cycle, one step at a time. Event loop only. */
final class Scrubber {
    private final NavigableMap<Integer, DiskShardStore> shards;
    private final StorageContext context;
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

    private Scrubber(NavigableMap<Integer, DiskShardStore> shards, StorageContext context, Step step) {
        this.shards = shards;
        this.context = context;
        this.step = step;
        intervalMillis = 2 * 1000L * context.options.ioBytes() / context.options.scrubBytesPerSecond();
    }

    /** Snapshots get half of the rate, so that a long history does not delay the check of what a restart needs. Keys get as much again. */
    static List<Scrubber> createAll(NavigableMap<Integer, DiskShardStore> shards, StorageContext context) {
        if (context.options.scrubBytesPerSecond() == 0) {
            return List.of();
        }
        return List.of(
                new Scrubber(shards, context, (store, callback) -> store.snapshots.scrubSnapshot(callback)),
                new Scrubber(
                        shards,
                        context,
                        (store, callback) -> store.getKeyIndex().scrubNext(callback)),
                new Scrubber(shards, context, (store, callback) -> store.history.reader.scrub(callback)));
    }

    void tick(long nowMillis) {
        if (!isRunning && nowMillis - lastStepMillis >= intervalMillis) {
            isRunning = true;
            lastStepMillis = nowMillis;
            // The queue alternates between the scrubbers when their share of the disk is below their rates.
            context.scheduler.submitStep(DiskWork.SCRUB, completion -> {
                runStep();
                completion.accept(context.options.ioBytes());
            });
        }
    }

    private void runStep() {
        if (shards.isEmpty()) {
            isRunning = false;
            return;
        }
        Map.Entry<Integer, DiskShardStore> shard =
                Objects.requireNonNullElse(shards.ceilingEntry(nextShard), shards.firstEntry());
        step.run(shard.getValue(), isComplete -> {
            isRunning = false;
            nextShard = shard.getKey() + (isComplete ? 1 : 0);
        });
    }
}
