package io.fencelog.storage.keys;

import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two filters over the runs of one replica, and which runs they cover. Both derive from the runs, so their loss costs only
 * time. Event loop only, except during recovery.
 *
 * <p>Invariant: a run has a {@link Coverage} only while the current filters hold all its keys. Otherwise a lookup would skip the
 * run, and a settled key would be absent.
 */
final class ReplicaFilters {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFilters.class);

    private final KeyIndexes node;
    private final StorageContext context;
    private final RunSet runs;

    /** By {@link KeyRun#fingerprint}. Has no {@link Coverage#NONE}. */
    private final Map<Long, Coverage> coverage = new TreeMap<>();

    /** Deleted once a stored manifest no longer names them. */
    private final List<DiskFilter> replacedDiskFilters = new ArrayList<>();

    /** Has no blocks, and covers no run, until the first job. */
    private MemoryFilter memoryFilter;

    private @Nullable DiskFilter diskFilter;
    private @Nullable Stored stored;
    private boolean isLoadPending;
    private boolean isLoadSkipped;
    private long version;

    /** The latest file of a {@link FilterSave}. */
    record Stored(FileName name, FilterManifest manifest) {}

    ReplicaFilters(KeyIndexes node, RunSet runs) {
        this.node = node;
        this.runs = runs;
        context = node.context;
        memoryFilter = MemoryFilter.createEmpty(node.filterMemory);
    }

    /** Puts the stored disk filter into service, and returns the unused ones among {@code files}. Blocks. */
    List<FileName> loadManifest(List<FileName> files) throws IOException {
        List<FileName> unusedFiles =
                new ArrayList<>(files.stream().filter(FileName::isKeyFilter).toList());
        FileName latest = unusedFiles.stream()
                .filter(name -> name.kind() == FileName.Kind.MEMORY_FILTER)
                .max(Comparator.comparingLong(FileName::getFileId))
                .orElse(null);
        if (latest == null) {
            return unusedFiles;
        }
        try {
            FilterManifest manifest = FilterManifest.load(context.disk, context.header, latest);
            stored = new Stored(latest, manifest);
            isLoadPending = true;
            unusedFiles.remove(latest);
            if (manifest.diskFilter() != null) {
                manifest.diskFilter().verifyTrailer(context.disk);
                diskFilter = manifest.diskFilter();
                unusedFiles.remove(diskFilter.name());
                coverage.putAll(manifest.coverage());
                removeCoverage(Coverage::usesMemory);
            }
        } catch (DamagedFileException e) {
            logDamage(latest, e);
        }
        return unusedFiles;
    }

    MemoryFilter getMemoryFilter() {
        return memoryFilter;
    }

    @Nullable
    DiskFilter getDiskFilter() {
        return diskFilter;
    }

    @Nullable
    Stored getStored() {
        return stored;
    }

    Coverage getCoverage(KeyRun run) {
        return coverage.getOrDefault(run.fingerprint, Coverage.NONE);
    }

    /** Returns a number that rises whenever a filter, a coverage or the stored manifest changes. */
    long getVersion() {
        return version;
    }

    /** Returns whether the blocks of {@link #getStored} are still to be read. */
    boolean isLoadPending() {
        return isLoadPending;
    }

    /** Returns whether a restart would miss the disk filter, or could not use the stored memory filter. */
    boolean needsSave() {
        return isLoadSkipped
                || !replacedDiskFilters.isEmpty()
                || !Objects.equals(diskFilter, stored == null ? null : stored.manifest.diskFilter());
    }

    long getDiskBytes() {
        return (diskFilter == null ? 0 : (long) diskFilter.pageCount() * RunPages.CONTENT_BYTES)
                + (stored == null ? 0 : (long) stored.manifest.blockCount() * KeyFilter.BLOCK_BYTES);
    }

    FilterManifest createManifest() {
        return new FilterManifest(
                memoryFilter.seed, memoryFilter.blockCount, memoryFilter.keyCount, diskFilter, new TreeMap<>(coverage));
    }

    /** Notes that {@code filter} has received all keys of {@code run}. It may have been replaced since. */
    void recordAddedRun(MemoryFilter filter, KeyRun run) {
        if (filter == memoryFilter) {
            filter.keyCount += run.footer.entryCount();
            setCoverage(run, Coverage.MEMORY);
        }
    }

    void recordMergedRun(List<KeyRun> sources, KeyRun merged) {
        setCoverage(
                merged,
                sources.stream()
                        .filter(run -> run.footer.entryCount() > 0)
                        .map(this::getCoverage)
                        .reduce(Coverage::combineWith)
                        .orElse(Coverage.NONE));
    }

    /** Forgets the runs that are out of service. */
    void retainServedRuns() {
        Set<Long> served = runs.getRuns().stream().map(run -> run.fingerprint).collect(Collectors.toSet());
        coverage.keySet().retainAll(served);
    }

    /** {@code filter} holds the keys of {@code sources}. The disk filter goes if they include all of its runs. */
    void replaceMemoryFilter(MemoryFilter filter, List<KeyRun> sources) {
        setMemoryFilter(filter);
        sources.forEach(run -> recordAddedRun(filter, run));
        retainServedRuns();
        if (coverage.values().stream().noneMatch(Coverage::usesDisk)) {
            setDiskFilter(null);
        }
    }

    void replaceDiskFilter(DiskFilter filter, List<KeyRun> coveredRuns, FilterTags tags) {
        setDiskFilter(filter);
        for (KeyRun run : coveredRuns) {
            int tag = tags.getTag(run);
            setCoverage(run, Coverage.ofTags(tag == FilterPage.NO_TAG ? 0 : 1 << tag));
        }
    }

    /** The disk filter of {@code manifest} may have been found damaged since the start. */
    void adoptLoadedFilter(MemoryFilter filter, FilterManifest manifest) {
        isLoadPending = false;
        setMemoryFilter(filter);
        coverage.putAll(manifest.coverage());
        if (diskFilter == null) {
            removeCoverage(Coverage::usesDisk);
        }
    }

    void skipLoad() {
        isLoadPending = false;
        isLoadSkipped = true;
        version++;
    }

    void recordStoredManifest(FileName name, FilterManifest manifest) {
        if (stored != null) {
            context.deleter.deleteLater(stored.name);
        }
        stored = new Stored(name, manifest);
        isLoadSkipped = false;
        version++;
        for (DiskFilter replaced : replacedDiskFilters) {
            node.searcher.closeFile(replaced.name(), () -> context.deleter.deleteLater(replaced.name()));
        }
        replacedDiskFilters.clear();
    }

    /** Takes {@code filter} out of service, so that a job replaces it. Called from any thread. */
    void reportDamage(DiskFilter filter, DamagedFileException damage) {
        context.reader.postCompletion(() -> {
            if (filter.equals(diskFilter)) {
                logDamage(filter.name(), damage);
                setDiskFilter(null);
            }
        });
    }

    /** The deletion of the replica deletes the files. */
    void close() {
        setMemoryFilter(MemoryFilter.createEmpty(node.filterMemory));
        setDiskFilter(null);
    }

    private void setMemoryFilter(MemoryFilter filter) {
        memoryFilter.releaseMemory();
        memoryFilter = filter;
        removeCoverage(Coverage::usesMemory);
    }

    private void setDiskFilter(@Nullable DiskFilter filter) {
        if (diskFilter != null) {
            replacedDiskFilters.add(diskFilter);
            node.searcher.closeFile(diskFilter.name(), () -> {});
        }
        diskFilter = filter;
        removeCoverage(Coverage::usesDisk);
    }

    private void setCoverage(KeyRun run, Coverage value) {
        if (!value.isNone()) {
            coverage.put(run.fingerprint, value);
            version++;
        }
    }

    private void removeCoverage(Predicate<Coverage> condition) {
        coverage.values().removeIf(condition);
        version++;
    }

    private static void logDamage(FileName name, DamagedFileException damage) {
        LOGGER.warn("{} is damaged, and will be built again from the key runs: {}", name, damage.getMessage());
    }
}
