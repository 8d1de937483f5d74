package io.fencelog.storage.segment;

import io.fencelog.storage.file.ArchivedEntry;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees the archives that the write-ahead log has released, and starts the rewrite of segments that pin mostly trimmed
 * ones. Event loop only.
 *
 * <p>Plans are made on the segment writer. A history drops its {@link ArchivedEntry}s before their archive is added
 * here, so a plan runs after every write that refers to that archive.
 */
public final class ArchiveReclaimer {
    private static final int PLAN_INTERVAL_MILLIS = 250;

    /** A rewrite reads the data of all shards, so it pauses for this multiple of the duration of each step. */
    private static final int PAUSE_TO_STEP_RATIO = 2;

    private final SegmentResources resources;
    private final StorageContext context;
    private final Consumer<FileName> unusedListener;

    /** Segment writer only. */
    private final NavigableSet<Long> archiveIds = new TreeSet<>();

    private final List<Long> unplannedIds = new ArrayList<>();
    private int archiveCount;
    private RewritePolicy plannedPolicy = RewritePolicy.DEFAULT;

    /** Since when every plan has called for a rewrite. */
    private long rewriteDueMillis = Long.MAX_VALUE;

    private long headroomBytes;
    private @Nullable Candidate candidate;
    private long nextStepMillis;

    private record Candidate(ShardHistory history, Segment segment) {}

    /** {@code unusedListener} receives each archive that no read needs, and no segment that a crash could restore. */
    public ArchiveReclaimer(SegmentResources resources, Consumer<FileName> unusedListener) {
        this.resources = resources;
        this.unusedListener = unusedListener;
        context = resources.context;
    }

    public void addArchive(long archiveId) {
        resources.histories.forEach(history -> history.appender.removeArchivedEntries(archiveId));
        addStoredArchives(List.of(archiveId));
    }

    /** Adds archives that no {@link ArchivedEntry} names. */
    public void addStoredArchives(List<Long> storedIds) {
        archiveCount += storedIds.size();
        resources.isArchivePlanStale = true;
        unplannedIds.addAll(storedIds);
    }

    /** Returns the free space that rewrites may need before they free an archive. */
    public long getHeadroomBytes() {
        return headroomBytes;
    }

    public void tick(long nowMillis, RewritePolicy policy) {
        if (archiveCount == 0 || nowMillis < nextStepMillis) {
            return;
        }
        if (candidate != null) {
            nextStepMillis = Long.MAX_VALUE;
            candidate.history.continueRewrite(candidate.segment, status -> onRewriteStep(status, nowMillis));
        } else if ((resources.isArchivePlanStale || policy != plannedPolicy)
                && resources.histories.stream().allMatch(ShardHistory::isLoaded)) {
            nextStepMillis = Long.MAX_VALUE;
            resources.isArchivePlanStale = false;
            plannedPolicy = policy;
            List<ShardHistory> histories = List.copyOf(resources.histories);
            List<Long> addedIds = List.copyOf(unplannedIds);
            unplannedIds.clear();
            context.segmentWriter.execute(() -> {
                archiveIds.addAll(addedIds);
                createPlan(histories, policy.maxAmplification);
            });
        }
    }

    /** Runs on the segment writer. */
    private void createPlan(List<ShardHistory> histories, double maxAmplification) {
        List<ArchiveUsage> usages = new ArrayList<>();
        List<Candidate> candidates = new ArrayList<>();
        for (ShardHistory history : histories) {
            for (Segment segment : history.writer.getSegments()) {
                if (!segment.archiveUsage().isEmpty()) {
                    usages.add(segment.archiveUsage());
                    candidates.add(new Candidate(history, segment));
                }
            }
        }
        ArchivePlan plan = ArchivePlan.create(archiveIds, usages, context.options.walFileBytes(), maxAmplification);
        plan.unusedIds().forEach(archiveIds::remove);
        Candidate selected =
                plan.rewrittenUsage() == null ? null : candidates.get(usages.indexOf(plan.rewrittenUsage()));
        context.segmentWriter.postCompletion(() -> executePlan(plan, selected));
    }

    private void executePlan(ArchivePlan plan, @Nullable Candidate selected) {
        headroomBytes = plan.headroomBytes();
        long nowMillis = context.time.getMonotonicMillis();
        rewriteDueMillis = selected == null ? Long.MAX_VALUE : Math.min(rewriteDueMillis, nowMillis);
        candidate = nowMillis - rewriteDueMillis >= plannedPolicy.delayMillis ? selected : null;
        nextStepMillis = candidate == null ? nowMillis + PLAN_INTERVAL_MILLIS : 0;
        archiveCount -= plan.unusedIds().size();
        if (!plan.unusedIds().isEmpty()) {
            context.deleter.runAfterDeletions(
                    () -> plan.unusedIds().stream().map(FileName::ofArchive).forEach(unusedListener));
        }
    }

    private void onRewriteStep(SegmentRewrite.Status status, long startMillis) {
        long nowMillis = context.time.getMonotonicMillis();
        nextStepMillis = nowMillis
                + (status == SegmentRewrite.Status.NO_SPACE
                        ? PLAN_INTERVAL_MILLIS
                        : PAUSE_TO_STEP_RATIO * (nowMillis - startMillis));
        if (status != SegmentRewrite.Status.RUNNING) {
            candidate = null;
            resources.isArchivePlanStale = true;
        }
    }
}
