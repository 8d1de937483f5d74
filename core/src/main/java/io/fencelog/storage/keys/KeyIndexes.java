package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** What the key indexes of one node share: the memory budget, the key readers, and one merge at a time. Event loop only. */
public final class KeyIndexes {
    private static final int PLANNING_INTERVAL_MILLIS = 100;
    private static final int MERGE_RETRY_MILLIS = 5000;
    private static final int MAX_TABLE_BYTES = 2 << 20;

    /** A merge waits for the disk scheduler, unless its shard has more runs than this. */
    private static final int MAX_RUNS_FOR_PACING = 24;

    final StorageContext context;
    final List<RunSearcher> searchers;
    final long seed;

    /** Set while a recovering shard stands in for the snapshot writer. */
    final AtomicBoolean isRecoveryWriting = new AtomicBoolean();

    /** The size at which a memory table is flushed. */
    final long maxTableBytes;

    private final long tableBudgetBytes;
    private final long mergeFilterBytes;
    private final FilterCache filters;
    private final BooleanSupplier isDiskFull;
    private final LongSupplier freeBytes;
    private final List<KeyIndex> indexes = new ArrayList<>();
    private long nextPlanningMillis;
    private long nextMergeMillis;
    private long balancedVersion;
    private long tableBytes;

    /** {@code salt} is not known to clients. */
    public KeyIndexes(StorageContext context, long salt, BooleanSupplier isDiskFull, LongSupplier freeBytes) {
        this.context = context;
        this.isDiskFull = isDiskFull;
        this.freeBytes = freeBytes;
        searchers = context.keyReaders.stream()
                .map(reader -> new RunSearcher(context, reader))
                .toList();
        seed = Hashing.combine(salt, context.time.getMonotonicNanos());
        long memoryBytes = context.options.keyMemoryBytes();
        tableBudgetBytes = memoryBytes / 8;
        mergeFilterBytes = memoryBytes / 16;
        maxTableBytes = Math.min(MAX_TABLE_BYTES, tableBudgetBytes);
        filters = new FilterCache(context, memoryBytes - tableBudgetBytes - mergeFilterBytes);
    }

    /** Returns the index of a replica that owns {@code files}. If any holds keys, {@link KeyIndex#recover} comes first. */
    public KeyIndex createIndex(ReplicaId replica, List<FileName> files) {
        KeyIndex index = new KeyIndex(
                this, replica, files.stream().filter(FileName::isKeyFile).toList());
        indexes.add(index);
        return index;
    }

    /** Returns the bytes by which flushes have fallen behind. */
    public long getBacklogBytes() {
        return Math.max(0, tableBytes - 2 * Math.max(tableBudgetBytes, MAX_TABLE_BYTES));
    }

    public void tick(long nowMillis) {
        if (nowMillis >= nextPlanningMillis) {
            nextPlanningMillis = nowMillis + PLANNING_INTERVAL_MILLIS;
            flushTables();
            indexes.forEach(index -> index.runs.restoreIntactRuns());
            rebalanceFilters();
            startMerge();
        }
    }

    boolean isDiskFull() {
        return isDiskFull.getAsBoolean();
    }

    long getFreeBytes() {
        return freeBytes.getAsLong();
    }

    void removeIndex(KeyIndex index) {
        indexes.remove(index);
        balancedVersion = -1;
    }

    private void flushTables() {
        tableBytes = 0;
        long activeBytes = 0;
        for (KeyIndex index : indexes) {
            index.tables.flushNext();
            tableBytes += index.tables.getHeapBytes();
            activeBytes += index.tables.getActiveBytes();
        }
        while (activeBytes > tableBudgetBytes) {
            KeyIndex largest =
                    Collections.max(indexes, Comparator.comparingLong(index -> index.tables.getActiveBytes()));
            activeBytes -= largest.tables.getActiveBytes();
            largest.startFlush();
        }
    }

    private void rebalanceFilters() {
        long version = 0;
        for (KeyIndex index : indexes) {
            version += index.runs.getVersion();
            if (index.runs.updateUse(context.time.getMonotonicMillis())) {
                balancedVersion = -1;
            }
        }
        if (version != balancedVersion) {
            balancedVersion = version;
            filters.rebalance(indexes.stream().map(index -> index.runs).toList());
        }
    }

    private void startMerge() {
        if (context.time.getMonotonicMillis() < nextMergeMillis) {
            return;
        }
        KeyIndex selected = null;
        List<KeyRun> sources = List.of();
        for (KeyIndex index : indexes) {
            List<KeyRun> candidates = index.selectMergeSources();
            if (candidates.size() > sources.size()) {
                selected = index;
                sources = candidates;
            }
        }
        if (selected != null) {
            nextMergeMillis = Long.MAX_VALUE;
            long endOrdinal =
                    sources.stream().mapToLong(run -> run.endOrdinal).max().orElseThrow();
            RunJob job = selected.runs.startJob(sources.get(0).fromOrdinal, endOrdinal, mergeFilterBytes);
            continueMerge(
                    selected.runs, job, new RunMerge(context, selected.runs, sources, selected.getHorizonMillis()));
        }
    }

    /** A merge uses the disk reserve only to delete expired keys. */
    private void continueMerge(RunSet runs, RunJob job, RunMerge merge) {
        if (isDiskFull() && !merge.isExpiry) {
            job.cancel();
        }
        job.runStep(merge, progress -> {
            if (progress != RunJob.Progress.UNFINISHED) {
                nextMergeMillis =
                        progress == RunJob.Progress.FAILED ? context.time.getMonotonicMillis() + MERGE_RETRY_MILLIS : 0;
                rebalanceFilters();
                startMerge();
            } else if (runs.getRuns().size() > MAX_RUNS_FOR_PACING) {
                continueMerge(runs, job, merge);
            } else {
                context.scheduler.submitStep(DiskWork.KEY_MERGE, completion -> {
                    completion.accept(context.options.ioBytes());
                    continueMerge(runs, job, merge);
                });
            }
        });
    }
}
