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
 * What to do about the WAL files, given the segments that refer to them. A segment pins every WAL file in its range.
 *
 * @param unusedIds the WAL files that no segment pins
 * @param rewrittenUsage a segment to rewrite with its data, so that it pins nothing; null if no rewrite is worth it
 * @param headroomBytes the most data in segments that pin the same WAL file. Rewrites need this much free space before
 *     they free any
 */
record CompactionPlan(List<Long> unusedIds, @Nullable WalUsage rewrittenUsage, long headroomBytes) {
    /**
     * Looks for consecutive WAL files that are over {@code maxAmplification} times as large as the data of all segments
     * that pin any of them. A test of single WAL files would not do: a rewrite also thins the neighbours, and so one trim
     * would lead to a copy of the whole log.
     */
    static CompactionPlan create(
            NavigableSet<Long> fileIds, Collection<WalUsage> usages, long fileBytes, double maxAmplification) {
        Queue<WalUsage> unstarted = sortUsages(usages, WalUsage::firstId);
        Queue<WalUsage> unfinished = sortUsages(usages, WalUsage::lastId);
        List<Long> unusedIds = new ArrayList<>();
        WalUsage rewrittenUsage = null;
        long pinningBytes = 0;
        long headroomBytes = 0;
        // The best WAL file bytes less weighted data bytes of any run that ends at this WAL file (Kadane's algorithm).
        double runGain = Double.NEGATIVE_INFINITY;
        long runFirstId = 0;
        for (long fileId : fileIds) {
            long startedBytes = removeLeading(unstarted, usage -> usage.firstId() <= fileId);
            pinningBytes += startedBytes - removeLeading(unfinished, usage -> usage.lastId() < fileId);
            if (pinningBytes == 0) {
                unusedIds.add(fileId);
                continue;
            }
            headroomBytes = Math.max(headroomBytes, pinningBytes);
            runGain -= maxAmplification * startedBytes;
            if (runGain <= -maxAmplification * pinningBytes) {
                runGain = -maxAmplification * pinningBytes;
                runFirstId = fileId;
            }
            runGain += (double) fileBytes;
            if (runGain > 0 && rewrittenUsage == null) {
                rewrittenUsage = findPinningUsage(usages, runFirstId);
            }
        }
        return new CompactionPlan(unusedIds, rewrittenUsage, headroomBytes);
    }

    private static Queue<WalUsage> sortUsages(Collection<WalUsage> usages, ToLongFunction<WalUsage> key) {
        return usages.stream().sorted(Comparator.comparingLong(key)).collect(Collectors.toCollection(ArrayDeque::new));
    }

    /** Returns the total bytes of the removed usages. */
    private static long removeLeading(Queue<WalUsage> usages, Predicate<WalUsage> filter) {
        long bytes = 0;
        while (!usages.isEmpty() && filter.test(usages.element())) {
            bytes += usages.remove().bytes();
        }
        return bytes;
    }

    private static WalUsage findPinningUsage(Collection<WalUsage> usages, long fileId) {
        return usages.stream()
                .filter(usage -> usage.firstId() <= fileId && fileId <= usage.lastId())
                .min(Comparator.comparingLong(WalUsage::bytes))
                .orElseThrow();
    }
}
