package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs and filters of a replica at one moment, with what a lookup needs of them. Immutable, so key readers share it. */
final class SearchView {
    final RunSet owner;

    /** The runs that have entries, newest first. */
    final List<Target> targets = new ArrayList<>();

    final @Nullable DiskFilter diskFilter;
    final boolean hasUncoveredRuns;
    final boolean lacksKeys;

    /** Keys with a lower time may have been dropped. */
    final long horizonMillis;

    /** Null if it covers no run. A later filter may reuse its memory, but only after the searches with this view. */
    private final @Nullable MemoryFilter memoryFilter;

    /** These two summarize {@link #isCandidate} for a key that fails the memory filter. */
    private final boolean hasUntimedKeysOutsideMemory;

    private final long maxTimeOutsideMemoryMillis;

    record Target(KeyRun run, Coverage coverage) {}

    SearchView(RunSet owner) {
        this.owner = owner;
        List<KeyRun> runs = owner.getRuns();
        for (int index = runs.size() - 1; index >= 0; index--) {
            if (runs.get(index).footer.entryCount() > 0) {
                targets.add(new Target(runs.get(index), owner.filters.getCoverage(runs.get(index))));
            }
        }
        diskFilter = owner.filters.getDiskFilter();
        memoryFilter = targets.stream().anyMatch(target -> target.coverage.usesMemory())
                ? owner.filters.getMemoryFilter()
                : null;
        hasUncoveredRuns = targets.stream().anyMatch(target -> target.coverage.isNone());
        lacksKeys = runs.stream().anyMatch(KeyRun::lacksKeys);
        horizonMillis =
                runs.stream().mapToLong(run -> run.footer.horizonMillis()).max().orElse(0);
        hasUntimedKeysOutsideMemory =
                targets.stream().anyMatch(target -> isCandidate(target, KeyTimes.NO_TIME, false, FilterPage.ALL_TAGS));
        maxTimeOutsideMemoryMillis =
                targets.stream().mapToLong(this::getMaxTimeOutsideMemory).max().orElse(KeyTimes.NO_TIME);
    }

    boolean passesMemoryFilter(byte[] id) {
        return memoryFilter != null && memoryFilter.mayContain(id);
    }

    /** Loads the block that {@link #needsRead} will test, if any, and returns an arbitrary number. */
    int prefetchBlock(KeyId id) {
        return alwaysNeedsRead(id.timeMillis()) ? 0 : prefetchBlock(id.highBits());
    }

    /** See {@link MemoryFilter#prefetchBlock}. */
    int prefetchBlock(long highBits) {
        return memoryFilter == null ? 0 : memoryFilter.prefetchBlock(highBits);
    }

    /** Returns whether only a read can show that no run has the key. Takes constant time for a new key. */
    boolean needsRead(byte[] id) {
        long timeMillis = KeyEntries.getTimeMillis(id, 0);
        if (alwaysNeedsRead(timeMillis)) {
            return true;
        }
        boolean passesMemoryFilter = passesMemoryFilter(id);
        if (!passesMemoryFilter && timeMillis == KeyTimes.NO_TIME) {
            return false;
        }
        return (passesMemoryFilter || timeMillis <= maxTimeOutsideMemoryMillis)
                && targets.stream()
                        .anyMatch(target -> isCandidate(target, timeMillis, passesMemoryFilter, FilterPage.ALL_TAGS));
    }

    /** Returns whether the run may have a key. {@code tagMask} is the disk filter's answer, which a key with a time ignores. */
    boolean isCandidate(Target target, long timeMillis, boolean passesMemoryFilter, int tagMask) {
        boolean passesDiskFilter = timeMillis != KeyTimes.NO_TIME || (tagMask & target.coverage.tagMask()) != 0;
        return target.run.footer.coversTime(timeMillis)
                && (target.coverage.isNone()
                        || (passesMemoryFilter && target.coverage.usesMemory())
                        || (passesDiskFilter
                                && target.coverage.usesDisk()
                                && timeMillis <= getMaxTimeOutsideMemory(target)));
    }

    /** The key reader then tests the memory filter, which spares the event loop a cache miss. */
    private boolean alwaysNeedsRead(long timeMillis) {
        return timeMillis == KeyTimes.NO_TIME && hasUntimedKeysOutsideMemory;
    }

    private long getMaxTimeOutsideMemory(Target target) {
        long maxTimeMillis = target.run.footer.maxTimeMillis();
        if (target.coverage.equals(Coverage.MEMORY)) {
            return KeyTimes.NO_TIME;
        }
        return diskFilter != null && target.coverage.usesDisk()
                ? Math.min(maxTimeMillis, diskFilter.maxTimeMillis())
                : maxTimeMillis;
    }
}
