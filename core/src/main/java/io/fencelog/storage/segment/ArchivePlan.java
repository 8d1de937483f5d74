package io.fencelog.storage.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What to do about the archives, given the segments that refer to them. A segment pins every archive in its range.
 *
 * @param unusedIds the archives that no segment pins
 * @param rewrittenUsage a segment to rewrite with its data, so that it pins nothing; null if no rewrite is worth it
 * @param headroomBytes the most data in segments that pin the same archive. Rewrites need this much free space before
 *     they free any
 */
record ArchivePlan(List<Long> unusedIds, @Nullable ArchiveUsage rewrittenUsage, long headroomBytes) {
    /**
     * Looks for consecutive archives that are over {@code maxAmplification} times as large as the data of all segments
     * that pin any of them. A test of single archives would not do: a rewrite also thins the neighbours, and so one trim
     * would lead to a copy of the whole log.
     */
    static ArchivePlan create(
            NavigableSet<Long> archiveIds,
            Collection<ArchiveUsage> usages,
            long archiveBytes,
            double maxAmplification) {
        Queue<ArchiveUsage> unstarted = sortUsages(usages, ArchiveUsage::firstId);
        Queue<ArchiveUsage> unfinished = sortUsages(usages, ArchiveUsage::lastId);
        List<Long> unusedIds = new ArrayList<>();
        ArchiveUsage rewrittenUsage = null;
        long pinningBytes = 0;
        long headroomBytes = 0;
        // The best archive bytes less weighted data bytes of any run that ends at this archive (Kadane's algorithm).
        double runGain = Double.NEGATIVE_INFINITY;
        long runFirstId = 0;
        for (long archiveId : archiveIds) {
            long startedBytes = removeLeading(unstarted, usage -> usage.firstId() <= archiveId);
            pinningBytes += startedBytes - removeLeading(unfinished, usage -> usage.lastId() < archiveId);
            if (pinningBytes == 0) {
                unusedIds.add(archiveId);
                continue;
            }
            headroomBytes = Math.max(headroomBytes, pinningBytes);
            runGain -= maxAmplification * startedBytes;
            if (runGain <= -maxAmplification * pinningBytes) {
                runGain = -maxAmplification * pinningBytes;
                runFirstId = archiveId;
            }
            runGain += (double) archiveBytes;
            if (runGain > 0 && rewrittenUsage == null) {
                rewrittenUsage = findPinningUsage(usages, runFirstId);
            }
        }
        return new ArchivePlan(unusedIds, rewrittenUsage, headroomBytes);
    }

    private static Queue<ArchiveUsage> sortUsages(Collection<ArchiveUsage> usages, ToLongFunction<ArchiveUsage> key) {
        return usages.stream().sorted(Comparator.comparingLong(key)).collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Returns the total bytes of the removed usages. */
    private static long removeLeading(Queue<ArchiveUsage> usages, Predicate<ArchiveUsage> filter) {
        long bytes = 0;
        while (!usages.isEmpty() && filter.test(usages.element())) {
            bytes += usages.remove().bytes();
        }
        return bytes;
    }

    private static ArchiveUsage findPinningUsage(Collection<ArchiveUsage> usages, long archiveId) {
        return usages.stream()
                .filter(usage -> usage.firstId() <= archiveId && archiveId <= usage.lastId())
                .min(Comparator.comparingLong(ArchiveUsage::bytes))
                .orElseThrow();
    }
}
