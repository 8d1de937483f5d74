package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.storage.file.StorageContext;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the filters of a replica need next. The memory filter grows up to its share of the node's budget. Once it is full
 * at that size, its keys spill to the disk filter, and an empty one replaces it. Event loop only.
 */
final class FilterPlanner {
    /** The capacity of a new memory filter, relative to its keys. */
    private static final int GROWTH = 4;

    /** A memory filter is saved once a restart would have to read runs of this many times its size. */
    private static final int UNSAVED_RUN_BYTES_PER_FILTER_BYTE = 4;

    /** Fewer bytes of runs, in units of {@code ioBytes}, are not worth a file. */
    private static final int MIN_UNSAVED_READS = 8;

    private final StorageContext context;
    private final FilterMemory memory;
    private long seed;

    FilterPlanner(StorageContext context, FilterMemory memory, long seed) {
        this.context = context;
        this.memory = memory;
        this.seed = seed;
    }

    /** Returns null if nothing is due. The caller must run the job, which may have reserved memory. */
    @Nullable
    FilterJob planJob(RunSet runs, int replicaCount, boolean isDiskFull) {
        ReplicaFilters filters = runs.filters;
        ReplicaFilters.Stored stored = filters.getStored();
        if (stored != null && filters.isLoadPending()) {
            if (stored.manifest().blockCount() <= memory.getFreeBlocks()) {
                return new FilterLoad(context, runs, stored.name(), stored.manifest(), memory);
            }
            filters.skipLoad();
        }
        int shareBlocks = memory.computeShareBlocks(replicaCount);
        int availableBlocks = Math.min(shareBlocks, memory.getFreeBlocks());
        long availableCapacity = KeyFilter.computeCapacity(availableBlocks, MemoryFilter.BITS_PER_KEY);
        if (filters.getDiskFilter() != null && 2 * countKeys(runs.getRuns()) <= availableCapacity) {
            return planNewFilter(runs, List.copyOf(runs.getRuns()), availableBlocks);
        }
        MemoryFilter filter = filters.getMemoryFilter();
        List<KeyRun> uncoveredRuns = selectRuns(runs, Coverage::isNone);
        boolean mustShrink = filter.blockCount > shareBlocks && availableBlocks < shareBlocks;
        long recentKeyCount = filter.keyCount + countKeys(uncoveredRuns);
        if (!mustShrink && recentKeyCount <= filter.getCapacity()) {
            if (!uncoveredRuns.isEmpty()) {
                return new FilterFill(context, runs, filter, false, uncoveredRuns);
            }
            return !isDiskFull && (filters.needsSave() || hasManyUnsavedRuns(runs)) ? planSave(runs) : null;
        }
        List<KeyRun> recentRuns = selectRuns(runs, coverage -> !coverage.isDiskOnly());
        if (4 * countKeys(recentRuns) <= 3 * availableCapacity) {
            return planNewFilter(runs, recentRuns, availableBlocks);
        }
        if (isDiskFull) {
            return null;
        }
        // Replaced disk filters stay until a save, so they must not accumulate.
        return filters.needsSave() ? planSave(runs) : FilterSpill.create(context, runs, drawSeed());
    }

    private FilterJob planNewFilter(RunSet runs, List<KeyRun> sources, int availableBlocks) {
        int neededBlocks = KeyFilter.countBlocks(GROWTH * countKeys(runs.getRuns()), MemoryFilter.BITS_PER_KEY);
        int blockCount = Math.min(availableBlocks, memory.roundUpToChunks(neededBlocks));
        return new FilterFill(context, runs, new MemoryFilter(memory, drawSeed(), blockCount), true, sources);
    }

    private FilterJob planSave(RunSet runs) {
        return new FilterSave(context, runs, runs.filters.getMemoryFilter(), runs.filters.createManifest());
    }

    private boolean hasManyUnsavedRuns(RunSet runs) {
        ReplicaFilters.Stored stored = runs.filters.getStored();
        long unsavedBytes = selectRuns(runs, coverage -> !coverage.isNone()).stream()
                .filter(run -> stored == null || !stored.manifest().coverage().containsKey(run.fingerprint))
                .mapToLong(KeyRun::getFileBytes)
                .sum();
        return unsavedBytes
                >= Math.max(
                        (long) MIN_UNSAVED_READS * context.options.ioBytes(),
                        UNSAVED_RUN_BYTES_PER_FILTER_BYTE
                                * runs.filters.getMemoryFilter().getMemoryBytes());
    }

    private long drawSeed() {
        seed = Hashing.mix(seed);
        return seed;
    }

    /** A run without entries needs no filter. */
    private static List<KeyRun> selectRuns(RunSet runs, Predicate<Coverage> condition) {
        return runs.getRuns().stream()
                .filter(run -> run.footer.entryCount() > 0 && condition.test(runs.filters.getCoverage(run)))
                .toList();
    }

    private static long countKeys(List<KeyRun> runs) {
        return runs.stream().mapToLong(run -> run.footer.entryCount()).sum();
    }
}
