package io.fencelog.storage.keys;

import io.fencelog.protocol.KeyId;
import io.fencelog.raft.BinarySearch;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges adjacent runs without their expired entries. After construction, snapshot writer only. */
final class RunMerge implements RunJob.Step {
    /** A merge makes the largest of its sources at least this many times as large, which bounds the rewrites of each key. */
    private static final int MIN_GROWTH = 7;

    /** The same for a merge with the most sources, if large and small ones alternate. Those would otherwise accumulate. */
    private static final int MIN_GROWTH_OF_MIXED_SIZES = 3;

    private static final double MIN_EXPIRED_SHARE = 0.5;

    /** The same if most of the rest expires soon, so that its copy would be wasted. */
    private static final double MIN_EXPIRED_SHARE_OF_EXPIRING_RUN = 0.95;

    private static final double MIN_EXPIRED_SHARE_ON_FULL_DISK = 0.05;

    /** Whether this merge only rewrites one run without its expired keys. */
    final boolean isExpiry;

    private final StorageContext context;
    private final RunSet runs;
    private final long horizonMillis;
    private final List<KeyRun> sources;
    private @Nullable MergeCursor cursor;

    RunMerge(StorageContext context, RunSet runs, List<KeyRun> sources, long horizonMillis) {
        this.context = context;
        this.runs = runs;
        // After a restore, a source may lack keys above the applied horizon.
        this.horizonMillis =
                sources.stream().mapToLong(run -> run.footer.horizonMillis()).reduce(horizonMillis, Math::max);
        isExpiry = sources.size() == 1;
        this.sources = sources;
    }

    /**
     * Returns the adjacent runs below {@code endOrdinal} that are worth rewriting, or none.
     *
     * @param maxTimedBytes the size from which a run of keys with a time or an expiry stays as it is: lookups of other times skip it,
     *     and it frees its space without a copy
     */
    static List<KeyRun> selectSources(List<KeyRun> runs, long endOrdinal, long maxTimedBytes) {
        for (int first = 0; first < runs.size() && runs.get(first).endOrdinal <= endOrdinal; first++) {
            long totalBytes = 0;
            long largestBytes = 0;
            int lastLarge = first;
            int end = first;
            for (int last = first; last < Math.min(runs.size(), first + MergeCursor.MAX_SOURCES); last++) {
                KeyRun run = runs.get(last);
                if (run.endOrdinal > endOrdinal
                        || (last > first && run.fromOrdinal > runs.get(last - 1).endOrdinal)
                        || (hasTimes(run) && run.getFileBytes() >= maxTimedBytes)) {
                    break;
                }
                totalBytes += run.getFileBytes();
                largestBytes = Math.max(largestBytes, run.getFileBytes());
                lastLarge = 2 * run.getFileBytes() > largestBytes ? last : lastLarge;
                boolean hasMixedSizes = last + 1 - first == MergeCursor.MAX_SOURCES && lastLarge - first >= MIN_GROWTH;
                end = totalBytes >= (hasMixedSizes ? MIN_GROWTH_OF_MIXED_SIZES : MIN_GROWTH) * largestBytes
                        ? last + 1
                        : end;
            }
            if (end > first) {
                return List.copyOf(runs.subList(first, end));
            }
        }
        return List.of();
    }

    @Override
    public boolean addEntries(RunWriter writer) throws IOException {
        writer.raiseHorizon(horizonMillis);
        if (sources.stream().anyMatch(KeyRun::lacksKeys)) {
            writer.markAbandonedKeys();
        }
        if (cursor == null) {
            cursor = new MergeCursor(sources.stream()
                    .map(run -> new RunCursor(context.disk, runs, run))
                    .toList());
        }
        for (int bytes = 0; bytes < context.options.ioBytes(); ) {
            RunCursor source = cursor.nextEntry();
            if (source == null) {
                return true;
            }
            writer.addEntry(source.entries, source.index);
            bytes += source.getLength();
        }
        return false;
    }

    /** Returns whether enough of {@code run} has expired, and a copy of the rest fits in {@code freeBytes}. */
    static boolean isExpiryDue(KeyRun run, long horizonMillis, boolean isDiskFull, long freeBytes) {
        double expiredShare = computeExpiredShare(run, horizonMillis);
        boolean isDue = isDiskFull
                ? expiredShare >= MIN_EXPIRED_SHARE_ON_FULL_DISK
                : expiredShare >= MIN_EXPIRED_SHARE_OF_EXPIRING_RUN
                        || (expiredShare >= MIN_EXPIRED_SHARE && !isRestExpiringSoon(run, horizonMillis, expiredShare));
        return isDue && (1 - expiredShare) * run.getFileBytes() <= freeBytes;
    }

    /** Returns whether half of the remaining keys expire within twice the time since the first one expired. */
    private static boolean isRestExpiringSoon(KeyRun run, long horizonMillis, double expiredShare) {
        long[] quantiles = run.footer.expiryQuantiles();
        long firstExpiryMillis = quantiles.length > 0 ? quantiles[0] : run.footer.minTimeMillis();
        long laterHorizonMillis = horizonMillis + 2 * (horizonMillis - firstExpiryMillis);
        return computeExpiredShare(run, laterHorizonMillis) > (1 + expiredShare) / 2;
    }

    private static boolean hasTimes(KeyRun run) {
        long[] quantiles = run.footer.expiryQuantiles();
        return run.footer.untimedCount() == 0
                || (quantiles.length > 0 && quantiles[quantiles.length - 1] != KeyEntries.NO_EXPIRY);
    }

    /** Returns the free space with which {@link #isExpiryDue} holds once every time in {@code run} has expired, or 0. */
    static long computeExpiryBytes(KeyRun run) {
        long lastHorizonMillis =
                run.footer.expiryQuantiles().length > 0 ? KeyEntries.NO_EXPIRY : run.footer.maxTimeMillis() + 1;
        double timedShare = run.footer.untimedCount() == 0 ? 1 : computeExpiredShare(run, lastHorizonMillis);
        return timedShare < MIN_EXPIRED_SHARE_ON_FULL_DISK ? 0 : (long) ((1 - timedShare) * run.getFileBytes());
    }

    private static double computeExpiredShare(KeyRun run, long horizonMillis) {
        long[] quantiles = run.footer.expiryQuantiles();
        if (quantiles.length > 0) {
            return (double) BinarySearch.findFirstIndex(quantiles.length, index -> quantiles[index] >= horizonMillis)
                    / quantiles.length;
        }
        if (run.footer.minTimeMillis() >= horizonMillis) {
            return 0;
        }
        int expiredGroupCount = findGroupAt(run, horizonMillis) - findGroupAt(run, run.footer.minTimeMillis());
        return (double) expiredGroupCount / run.footer.groupCount();
    }

    private static int findGroupAt(KeyRun run, long timeMillis) {
        return run.groups.estimateGroupsBelow(KeyEntries.encodeId(new KeyId(timeMillis, 0, 0)));
    }
}
