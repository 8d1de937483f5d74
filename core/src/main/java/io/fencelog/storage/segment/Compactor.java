package io.fencelog.storage.segment;

import io.fencelog.storage.file.DiskWork;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the released WAL files that no segment pins, and rewrites the segments that waste space. Event loop only.
 *
 * <p>Only segments of releases before 1e01aa45 pin WAL files. Plans are made on the segment writer, which owns the segments.
 */
public final class Compactor {
    private static final int PLAN_INTERVAL_MILLIS = 250;

    private final SegmentResources resources;
    private final StorageContext context;
    private final Consumer<FileName> unusedListener;

    /** Segment writer only. */
    private final NavigableMap<Long, FileName> filesById = new TreeMap<>();

    private final List<FileName> unplannedFiles = new ArrayList<>();
    private RewritePolicy plannedPolicy = RewritePolicy.DEFAULT;

    private long headroomBytes;
    private @Nullable SegmentRewrite rewrite;
    private long nextStepMillis;

    /** {@code unusedListener} receives each file that no read needs, and no segment that a crash could restore. */
    public Compactor(SegmentResources resources, Consumer<FileName> unusedListener) {
        this.resources = resources;
        this.unusedListener = unusedListener;
        context = resources.context;
    }

    /** Adds files that the log has released, and to which segments may refer. */
    public void addReleasedFiles(List<FileName> names) {
        resources.isPlanStale |= unplannedFiles.addAll(names);
    }

    /** Returns the free space that rewrites may need before they free a WAL file. */
    public long getHeadroomBytes() {
        return headroomBytes;
    }

    public void tick(long nowMillis, RewritePolicy policy) {
        if (nowMillis < nextStepMillis) {
            return;
        }
        if (rewrite != null) {
            if (policy == RewritePolicy.FULL
                    || context.scheduler.tryAcquire(DiskWork.REWRITE, context.options.ioBytes())) {
                continueRewrite(rewrite, policy);
            }
        } else if ((resources.isPlanStale || policy != plannedPolicy)
                && resources.histories.stream().allMatch(ShardHistory::isLoaded)) {
            nextStepMillis = Long.MAX_VALUE;
            resources.isPlanStale = false;
            plannedPolicy = policy;
            List<ShardHistory> histories = List.copyOf(resources.histories);
            List<FileName> addedFiles = List.copyOf(unplannedFiles);
            unplannedFiles.clear();
            context.segmentWriter.execute(() -> {
                addedFiles.forEach(name -> filesById.put(name.getFileId(), name));
                createPlan(histories, policy.maxAmplification);
            });
        }
    }

    /** Runs on the segment writer. */
    private void createPlan(List<ShardHistory> histories, double maxAmplification) {
        List<WalUsage> usages = new ArrayList<>();
        List<Supplier<SegmentRewrite>> candidates = new ArrayList<>();
        for (ShardHistory history : histories) {
            for (Segment segment : history.writer.getSegments()) {
                if (!segment.walUsage().isEmpty()) {
                    usages.add(segment.walUsage());
                    candidates.add(() -> history.createRewrite(segment));
                }
            }
        }
        CompactionPlan plan = CompactionPlan.create(
                filesById.navigableKeySet(), usages, context.options.walFileBytes(), maxAmplification);
        List<FileName> unusedFiles =
                plan.unusedIds().stream().map(filesById::remove).toList();
        Optional<Supplier<SegmentRewrite>> selected =
                Optional.ofNullable(plan.rewrittenUsage()).map(usage -> candidates.get(usages.indexOf(usage)));
        context.segmentWriter.postCompletion(() -> {
            headroomBytes = plan.headroomBytes();
            if (!unusedFiles.isEmpty()) {
                context.deleter.runAfterDeletions(() -> unusedFiles.forEach(unusedListener));
            }
            selectRewrite(selected);
        });
    }

    private void selectRewrite(Optional<Supplier<SegmentRewrite>> planned) {
        long nowMillis = context.time.getMonotonicMillis();
        rewrite = planned.map(Supplier::get)
                .or(() -> resources.histories.stream()
                        .flatMap(history -> history.findTrimmingRewrite(plannedPolicy).stream())
                        .findFirst())
                .orElse(null);
        nextStepMillis = rewrite == null ? nowMillis + PLAN_INTERVAL_MILLIS : 0;
    }

    /** The next rewrite starts only once the source of this one is deleted, so that copies cannot use up the reserve. */
    private void continueRewrite(SegmentRewrite running, RewritePolicy policy) {
        nextStepMillis = Long.MAX_VALUE;
        running.submitStep(hasMoreSteps -> {
            long nowMillis = context.time.getMonotonicMillis();
            if (!hasMoreSteps.orElse(false)) {
                rewrite = null;
                resources.isPlanStale = true;
                context.deleter.runAfterDeletions(
                        () -> nextStepMillis = hasMoreSteps.isEmpty() ? nowMillis + PLAN_INTERVAL_MILLIS : 0);
            } else if (policy == RewritePolicy.FULL) {
                continueRewrite(running, policy);
            } else {
                nextStepMillis = 0;
            }
        });
    }
}
