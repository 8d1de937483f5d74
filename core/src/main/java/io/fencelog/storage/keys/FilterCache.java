package io.fencelog.storage.keys;

import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** Divides a node's memory for filters between its runs, and loads missing filters in the background. Event loop only. */
final class FilterCache {
    private static final int FILTERS_PER_READ = 16;

    /**
     * Only leaders search, so their runs come first. Each run without a cached filter costs every new key without a time one read, so small runs save the most per byte.
     * A new key with a time meets only the newest runs.
     */
    private static final Comparator<OwnedRun> PRIORITY = Comparator.<OwnedRun, Boolean>comparing(
                    owned -> !owned.owner.isInUse())
            .thenComparingLong(owned -> owned.run.footer.untimedCount() > 0
                    ? owned.run.footer.entryCount()
                    : Long.MAX_VALUE - owned.run.footer.maxTimeMillis());

    private final StorageContext context;
    private final long maxBytes;
    private Queue<Load> pendingLoads = new ArrayDeque<>();
    private boolean isLoading;

    private record OwnedRun(RunSet owner, KeyRun run) {}

    /** Reads the filters below {@code endGroup}: into the heap if {@code isRetained}, and otherwise into the page cache. */
    private record Load(OwnedRun target, int endGroup, boolean isRetained) {}

    FilterCache(StorageContext context, long maxBytes) {
        this.context = context;
        this.maxBytes = maxBytes;
    }

    /** Evicts the filters beyond the budget, and starts to load those within it. */
    void rebalance(List<RunSet> runSets) {
        List<OwnedRun> candidates = new ArrayList<>();
        long freeBytes = maxBytes;
        for (RunSet runs : runSets) {
            for (KeyRun run : runs.getRuns()) {
                candidates.add(new OwnedRun(runs, run));
                freeBytes = Math.max(0, freeBytes - run.getTableBytes());
            }
        }
        candidates.sort(PRIORITY);
        Queue<Load> loads = new ArrayDeque<>();
        for (OwnedRun candidate : candidates) {
            KeyRun run = candidate.run;
            run.evictFilters(freeBytes);
            freeBytes -= run.getCachedFilterBytes();
            int endGroup = run.getCachedFilterCount();
            while (endGroup < run.footer.groupCount() && run.getFilterBytes(endGroup) <= freeBytes) {
                freeBytes -= run.getFilterBytes(endGroup++);
            }
            if (endGroup > run.getCachedFilterCount()) {
                loads.add(new Load(candidate, endGroup, true));
            }
        }
        // Runs are written past the page cache, so each filter page would delay one request by a device read.
        candidates.stream()
                .filter(candidate -> candidate.owner.isInUse() && candidate.run.footer.untimedCount() > 0)
                .forEach(candidate -> loads.add(new Load(candidate, candidate.run.footer.groupCount(), false)));
        pendingLoads = loads;
        loadNext();
    }

    private void loadNext() {
        while (!isLoading && !pendingLoads.isEmpty()) {
            Load load = pendingLoads.element();
            KeyRun run = load.target.run;
            int firstGroup = Math.max(run.getCachedFilterCount(), load.isRetained ? 0 : run.prefetchedFilterCount);
            if (firstGroup >= load.endGroup || !load.target.owner.getRuns().contains(run)) {
                pendingLoads.remove();
                continue;
            }
            isLoading = true;
            int endGroup = Math.min(load.endGroup, firstGroup + FILTERS_PER_READ);
            run.prefetchedFilterCount = load.isRetained ? 0 : endGroup;
            load.target.owner.readRun(run, () -> readFilters(run, firstGroup, endGroup), filters -> {
                isLoading = false;
                if (load.isRetained && run.getCachedFilterCount() == firstGroup) {
                    filters.orElse(List.of()).forEach(run::cacheFilter);
                }
                loadNext();
            });
        }
    }

    private List<byte[]> readFilters(KeyRun run, int firstGroup, int endGroup) throws IOException {
        List<byte[]> filters = new ArrayList<>();
        for (int group = firstGroup; group < endGroup; group++) {
            filters.add(run.readFilter(context.disk, group));
        }
        return filters;
    }
}
