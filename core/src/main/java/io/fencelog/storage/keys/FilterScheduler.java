package io.fencelog.storage.keys;

import io.fencelog.api.table.Hashing;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link FilterJob}s of a node, one at a time. Event loop only. */
final class FilterScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(FilterScheduler.class);
    private static final int RETRY_MILLIS = 5000;
    private static final long FAILED = -2;

    private final KeyIndexes node;
    private final StorageContext context;
    private final FilterPlanner planner;

    /** The owner of the running job. */
    private @Nullable RunSet active;

    private record Candidate(RunSet runs, double urgency) {}

    FilterScheduler(KeyIndexes node) {
        this.node = node;
        context = node.context;
        planner = new FilterPlanner(context, node.filterMemory, node.seed);
    }

    boolean isActiveOn(RunSet runs) {
        return active == runs;
    }

    /** Starts the most urgent job, unless one is running. */
    void startJob() {
        if (active != null) {
            return;
        }
        List<RunSet> replicas = node.listRunSets();
        List<Candidate> candidates = replicas.stream()
                .filter(runs -> runs.idlePlanInputs != hashPlanInputs(runs, replicas.size()))
                .map(runs -> new Candidate(runs, computeUrgency(runs)))
                .sorted(Comparator.comparingDouble(Candidate::urgency).reversed())
                .toList();
        for (Candidate candidate : candidates) {
            if (tryStartJob(candidate.runs, replicas.size())) {
                return;
            }
        }
    }

    private boolean tryStartJob(RunSet runs, int replicaCount) {
        if (node.isMerging(runs) || context.time.getMonotonicMillis() < runs.nextFilterJobMillis) {
            return false;
        }
        FilterJob job = planner.planJob(runs, replicaCount, node.isDiskFull());
        if (job == null) {
            runs.idlePlanInputs = hashPlanInputs(runs, replicaCount);
            return false;
        }
        active = runs;
        // The job may clear the memory of a replaced filter, which an earlier search still tests.
        node.searcher.runAfterSearches(() -> submitStep(runs, job));
        return true;
    }

    /** An idle replica is not planned again until this changes. */
    private long hashPlanInputs(RunSet runs, int replicaCount) {
        long hash = Hashing.combine(runs.getVersion() + runs.filters.getVersion(), node.filterMemory.getFreeBlocks());
        return Hashing.combine(hash, node.isDiskFull() ? ~replicaCount : replicaCount);
    }

    private void submitStep(RunSet runs, FilterJob job) {
        if (runs.isClosed() || (job.writesFile() && node.isDiskFull())) {
            finishJob(runs, job, false);
            return;
        }
        context.snapshotWriter.submit(() -> runStep(runs, job), movedBytes -> {
            if (movedBytes < 0) {
                finishJob(runs, job, movedBytes == FilterJob.FINISHED && !runs.isClosed());
            } else if (node.listRunSets().stream().anyMatch(FilterScheduler::delaysLookups)) {
                submitStep(runs, job);
            } else {
                context.scheduler.submitStep(DiskWork.KEY_MERGE, completion -> {
                    completion.accept(movedBytes);
                    submitStep(runs, job);
                });
            }
        });
    }

    private void finishJob(RunSet runs, FilterJob job, boolean isSuccess) {
        active = null;
        if (isSuccess) {
            job.publishResult();
        } else {
            job.discardResult();
            runs.nextFilterJobMillis = job.writesFile() ? context.time.getMonotonicMillis() + RETRY_MILLIS : 0;
        }
        // A spill is followed by a new memory filter, before a merge can mix their runs.
        boolean continuesReplica = isSuccess
                && job instanceof FilterSpill
                && tryStartJob(runs, node.listRunSets().size());
        if (isSuccess && !continuesReplica) {
            node.startMerge();
            startJob();
        }
    }

    private static long runStep(RunSet runs, FilterJob job) throws IOException {
        try {
            return job.runStep();
        } catch (DiskFullException | DamagedFileException e) {
            LOGGER.warn("shard={} cannot update its key filters: {}", runs.replica.shard(), e.getMessage());
            return FAILED;
        }
    }

    /** Loads are short, and come first. Then come the runs that leaders search without a filter, and then the fullest filters. */
    private static double computeUrgency(RunSet runs) {
        if (runs.filters.isLoadPending()) {
            return Double.POSITIVE_INFINITY;
        }
        return delaysLookups(runs)
                ? Double.MAX_VALUE
                : runs.filters.getMemoryFilter().computeLoadFactor();
    }

    private static boolean delaysLookups(RunSet runs) {
        return runs.isInUse() && runs.getSearchView().hasUncoveredRuns;
    }
}
