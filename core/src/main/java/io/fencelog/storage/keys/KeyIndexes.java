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
import org.jspecify.annotations.Nullable;

/** What the key indexes of one node share: the memory budget, the key readers, one merge and one filter job at a time. Event loop only. */
public final class KeyIndexes {
    private static final int PLANNING_INTERVAL_MILLIS = 100;

    /** The search for merges and filter jobs visits every index, so a node with more of them skips intervals. */
    private static final int INDEXES_PER_PLANNING_INTERVAL = 200;

    private static final int MERGE_RETRY_MILLIS = 5000;
    private static final int MAX_TABLE_BYTES = 8 << 20;

    /** Flushes may fall behind by twice the budget of the memory tables, or by this. */
    private static final int MIN_BACKLOG_BYTES = 4 << 20;

    /** A merge waits for the disk scheduler, unless its shard has more runs than this. */
    private static final int MAX_RUNS_FOR_PACING = 48;

    final StorageContext context;
    final KeySearcher searcher;
    final FilterMemory filterMemory;
    final TableChunks tableChunks;
    final long seed;

    /** Set while a recovering shard stands in for the snapshot writer. */
    final AtomicBoolean isRecoveryWriting = new AtomicBoolean();

    /** The size at which a memory table is flushed. */
    final long maxTableBytes;

    /** The encoded ID of the lookup that is starting. */
    final byte[] lookupId = new byte[KeyEntries.ID_BYTES];

    private final long tableBudgetBytes;
    private final FilterScheduler filterJobs;
    private final BooleanSupplier isDiskFull;
    private final LongSupplier freeBytes;
    private final List<KeyIndex> indexes = new ArrayList<>();
    private long nextPlanningMillis;
    private int unplannedCount;
    private long nextMergeMillis;
    private long tableBytes;

    /** The owner of the running merge. */
    private @Nullable RunSet merging;

    /** {@code salt} is not known to clients. */
    public KeyIndexes(StorageContext context, long salt, BooleanSupplier isDiskFull, LongSupplier freeBytes) {
        this.context = context;
        this.isDiskFull = isDiskFull;
        this.freeBytes = freeBytes;
        searcher = new KeySearcher(context);
        seed = Hashing.combine(salt, context.time.getMonotonicNanos());
        long memoryBytes = context.options.keyMemoryBytes();
        tableBudgetBytes = memoryBytes / 8;
        maxTableBytes = Math.min(MAX_TABLE_BYTES, tableBudgetBytes);
        tableChunks = new TableChunks(maxTableBytes);
        filterMemory = new FilterMemory(context.disk, memoryBytes - tableBudgetBytes);
        filterJobs = new FilterScheduler(this);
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
        return Math.max(0, tableBytes - Math.max(2 * tableBudgetBytes, MIN_BACKLOG_BYTES));
    }

    public void tick(long nowMillis) {
        if (nowMillis >= nextPlanningMillis) {
            nextPlanningMillis = nowMillis + PLANNING_INTERVAL_MILLIS;
            flushTables();
            if (++unplannedCount * INDEXES_PER_PLANNING_INTERVAL >= indexes.size()) {
                unplannedCount = 0;
                indexes.forEach(index -> index.runs.restoreIntactRuns());
                filterJobs.startJob();
                startMerge();
            }
        }
    }

    /** Starts the reads for the lookups since the last call. Each iteration of the event loop must call it. */
    public void startSearches() {
        searcher.startSearches();
    }

    List<RunSet> listRunSets() {
        return indexes.stream().map(index -> index.runs).toList();
    }

    boolean isMerging(RunSet runs) {
        return merging == runs;
    }

    boolean isDiskFull() {
        return isDiskFull.getAsBoolean();
    }

    long getFreeBytes() {
        return freeBytes.getAsLong();
    }

    void removeIndex(KeyIndex index) {
        indexes.remove(index);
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

    /** Starts the merge with the most sources, unless one is running. */
    void startMerge() {
        if (merging != null || context.time.getMonotonicMillis() < nextMergeMillis) {
            return;
        }
        KeyIndex selected = null;
        List<KeyRun> sources = List.of();
        for (KeyIndex index : indexes) {
            boolean awaitsFilters = filterJobs.isActiveOn(index.runs) || index.runs.filters.isLoadPending();
            List<KeyRun> candidates = awaitsFilters ? List.of() : index.selectMergeSources();
            if (candidates.size() > sources.size()) {
                selected = index;
                sources = candidates;
            }
        }
        if (selected != null) {
            startMerge(selected, sources);
        }
    }

    private void startMerge(KeyIndex index, List<KeyRun> sources) {
        RunSet runs = index.runs;
        merging = runs;
        long endOrdinal =
                sources.stream().mapToLong(run -> run.endOrdinal).max().orElseThrow();
        RunJob job = runs.startJob(
                sources.get(0).fromOrdinal, endOrdinal, merged -> runs.filters.recordMergedRun(sources, merged));
        continueMerge(runs, job, new RunMerge(context, runs, sources, runs.horizonMillis));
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
                merging = null;
                filterJobs.startJob();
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
