package io.fencelog.storage.keys;

import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs of one replica, and the jobs that create more. File names say which ordinals are stored. Event loop only. */
final class RunSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSet.class);
    private static final int USE_TIMEOUT_MILLIS = 5000;

    final ReplicaId replica;
    final ReplicaFilters filters;

    /** The applied horizon, below which keys may be dropped. */
    long horizonMillis;

    /** When a {@link FilterJob} may start again after one has failed. */
    long nextFilterJobMillis;

    /** A hash of what the last plan without a {@link FilterJob} depended on. */
    long idlePlanInputs;

    private final KeyIndexes node;
    private final StorageContext context;

    /** In order of their first ordinals. */
    private final List<KeyRun> runs = new ArrayList<>();

    /** These stay on disk until their ordinals are stored again, since a read error may pass. */
    private final List<DamagedRun> damagedFiles = new ArrayList<>();

    /** The runs beyond the recovered snapshot. They must be gone before another snapshot takes effect. */
    private final List<FileName> laterFiles = new ArrayList<>();

    private final List<RunJob> jobs = new ArrayList<>();
    private long version;
    private @Nullable SearchView view;
    private long viewVersion;
    private boolean isClosed;
    private boolean wasSearched;
    private long useEndMillis;

    RunSet(KeyIndexes node, ReplicaId replica) {
        this.node = node;
        this.replica = replica;
        context = node.context;
        filters = new ReplicaFilters(node, this);
    }

    /**
     * Loads the runs that a snapshot with {@code keyCount} keys covers. The log decides which keys follow, and after a loss
     * of history they may be other ones, so later runs stay unused. Blocks.
     */
    void load(List<FileName> files, long keyCount) throws IOException {
        List<FileName> obsoleteFiles = filters.loadManifest(files);
        for (FileName name : files.stream()
                .filter(name -> !name.isKeyFilter())
                .sorted(Comparator.comparingLong(FileName::getFileId).reversed())
                .toList()) {
            if (name.kind() == FileName.Kind.KEYDRAFT) {
                obsoleteFiles.add(name);
            } else if (KeyRun.getEndOrdinal(name) > keyCount) {
                laterFiles.add(name);
            } else if (!isCovered(name)) {
                loadRun(name);
            } else if (mayHoldAbandonedKeys(name)) {
                preserveFile(name);
            } else {
                obsoleteFiles.add(name);
            }
        }
        if (!obsoleteFiles.isEmpty()) {
            deleteDurably(obsoleteFiles);
        }
    }

    private void loadRun(FileName name) throws IOException {
        try {
            addRun(KeyRun.load(context.disk, context.header, name));
        } catch (DamagedFileException e) {
            recordDamage(name, e);
        }
    }

    void deleteLaterRuns() {
        if (!laterFiles.isEmpty()) {
            context.snapshotWriter.execute(() -> deleteDurably(laterFiles));
        }
    }

    void setAsideLaterRuns(long generation) {
        if (!laterFiles.isEmpty()) {
            context.writeBarrier.runBeforeLaterWrites(
                    context.snapshotWriter, () -> context.preservedFiles.setAside(laterFiles, generation));
        }
    }

    /** Deletes the runs, and cancels the jobs, that start at or after {@code ordinal}. */
    void deleteRunsFrom(long ordinal) {
        List.copyOf(jobs).stream().filter(job -> job.fromOrdinal >= ordinal).forEach(RunJob::cancel);
        for (KeyRun run : List.copyOf(runs)) {
            if (run.fromOrdinal >= ordinal) {
                runs.remove(run);
                node.searcher.closeFile(run.name, () -> context.deleter.deleteLater(run.name));
            }
        }
        filters.retainServedRuns();
        version++;
    }

    List<KeyRun> getRuns() {
        return runs;
    }

    /** Returns the damaged run with the lowest ordinals among those that reach beyond {@code ordinal}. */
    Optional<FileName> findDamagedFile(long ordinal) {
        return damagedFiles.stream()
                .map(damaged -> damaged.name)
                .filter(name -> KeyRun.getEndOrdinal(name) > ordinal)
                .min(Comparator.comparingLong(KeyRun::getFromOrdinal));
    }

    /** Usually takes constant time. */
    SearchView getSearchView() {
        if (view == null || viewVersion != version + filters.getVersion()) {
            viewVersion = version + filters.getVersion();
            view = new SearchView(this);
        }
        return view;
    }

    void recordSearch() {
        wasSearched = true;
    }

    /** Returns whether the runs were searched recently, as only those of a leader are. */
    boolean isInUse() {
        long nowMillis = context.time.getMonotonicMillis();
        useEndMillis = wasSearched ? nowMillis + USE_TIMEOUT_MILLIS : useEndMillis;
        wasSearched = false;
        return nowMillis < useEndMillis;
    }

    /** Returns a number that rises whenever {@link #getRuns} changes. */
    long getVersion() {
        return version;
    }

    /** Returns the first ordinal from {@code fromOrdinal} on that is in no run. */
    long findUncoveredOrdinal(long fromOrdinal) {
        long ordinal = fromOrdinal;
        for (KeyRun run : runs) {
            if (run.fromOrdinal <= ordinal) {
                ordinal = Math.max(ordinal, run.endOrdinal);
            }
        }
        return ordinal;
    }

    /** Starts a job whose run no filter covers. */
    RunJob startJob(long fromOrdinal, long endOrdinal) {
        return startJob(fromOrdinal, endOrdinal, run -> {});
    }

    /** {@code creationListener} receives the run just before it enters service. */
    RunJob startJob(long fromOrdinal, long endOrdinal, Consumer<KeyRun> creationListener) {
        RunJob job = new RunJob(node, this, fromOrdinal, endOrdinal, creationListener);
        jobs.add(job);
        return job;
    }

    /** Replaces the runs that {@code created} contains in the same step, so that no lookup misses their keys. */
    void finishJob(RunJob job, @Nullable KeyRun created) {
        jobs.remove(job);
        if (created == null) {
            return;
        }
        for (KeyRun run : List.copyOf(runs)) {
            if (run.fromOrdinal >= created.fromOrdinal && run.endOrdinal <= created.endOrdinal) {
                runs.remove(run);
                node.searcher.closeFile(run.name, () -> context.deleter.deleteLater(run.name));
            }
        }
        addRun(created);
        filters.retainServedRuns();
        for (DamagedRun damaged : List.copyOf(damagedFiles)) {
            FileName name = damaged.name;
            if (isCovered(name)) {
                damagedFiles.remove(damaged);
                if (mayHoldAbandonedKeys(name)) {
                    context.snapshotWriter.execute(() -> preserveFile(name));
                } else {
                    context.deleter.deleteLater(name);
                }
            }
        }
    }

    /** Runs {@code read} on the reader. If it finds damage, {@code run} is withdrawn, and {@code callback} receives nothing. */
    <T> void readRun(KeyRun run, TaskRunner.IoSupplier<T> read, Consumer<Optional<T>> callback) {
        context.reader.submit(
                () -> {
                    try {
                        return Optional.of(read.get());
                    } catch (DamagedFileException e) {
                        reportDamage(run, e);
                        return Optional.<T>empty();
                    }
                },
                callback);
    }

    /** Returns the damaged runs to service that verify again. A job for their ordinals ends first, because it may abandon them. */
    void restoreIntactRuns() {
        for (DamagedRun damaged : List.copyOf(damagedFiles)) {
            KeyRun run = damaged.pollIntactRun();
            if (run != null && !isCovered(run.name) && jobs.stream().noneMatch(job -> job.overlapsRun(run))) {
                LOGGER.warn("{} verifies again, and returns to service", run.name);
                damagedFiles.remove(damaged);
                addRun(run);
            }
        }
    }

    /** Turns the ordinals of {@code run} into a gap. Called from any thread. */
    void reportDamage(KeyRun run, DamagedFileException damage) {
        context.reader.postCompletion(() -> {
            if (runs.remove(run)) {
                version++;
                recordDamage(run.name, damage);
                node.searcher.closeFile(run.name, () -> {});
            }
        });
    }

    /** {@code callback} receives true at a moment when the replica durably has no run and no job, or false if space ran out. */
    void setAsideAll(long generation, Consumer<Boolean> callback) {
        releaseAll();
        long emptyVersion = version;
        context.snapshotWriter.submit(
                () -> TaskRunner.tryRun(() -> context.preservedFiles.setAside(
                        FileName.listFiles(context.disk).stream()
                                .filter(name -> name.kind() == FileName.Kind.KEYS && replica.isOwnerOf(name))
                                .toList(),
                        generation)),
                isSetAside -> {
                    if (!isClosed && (!isSetAside || (version == emptyVersion && jobs.isEmpty()))) {
                        callback.accept(isSetAside);
                    } else if (!isClosed) {
                        setAsideAll(generation, callback);
                    }
                });
    }

    void close() {
        isClosed = true;
        releaseAll();
        filters.close();
    }

    boolean isClosed() {
        return isClosed;
    }

    private void releaseAll() {
        List.copyOf(jobs).forEach(RunJob::cancel);
        runs.forEach(run -> node.searcher.closeFile(run.name, () -> {}));
        runs.clear();
        damagedFiles.clear();
        version++;
    }

    private void addRun(KeyRun run) {
        runs.add(run);
        runs.sort(Comparator.comparingLong(element -> element.fromOrdinal));
        version++;
    }

    private boolean isCovered(FileName name) {
        return findUncoveredOrdinal(KeyRun.getFromOrdinal(name)) >= KeyRun.getEndOrdinal(name);
    }

    private boolean mayHoldAbandonedKeys(FileName name) {
        return runs.stream()
                .anyMatch(run -> run.lacksKeys()
                        && run.fromOrdinal < KeyRun.getEndOrdinal(name)
                        && KeyRun.getFromOrdinal(name) < run.endOrdinal);
    }

    /** Without space, the file keeps its name until the next start. */
    private void preserveFile(FileName name) throws IOException {
        TaskRunner.tryRun(() -> context.preservedFiles.preserveFiles(List.of(name)));
    }

    private void recordDamage(FileName name, DamagedFileException damage) {
        LOGGER.error("{} is damaged, and its keys will be fetched from a peer: {}", name, damage.getMessage());
        damagedFiles.add(new DamagedRun(context, name));
    }

    private void deleteDurably(List<FileName> names) throws IOException {
        for (FileName name : names) {
            context.disk.delete(name.toString());
        }
        context.disk.syncDirectory();
    }
}
