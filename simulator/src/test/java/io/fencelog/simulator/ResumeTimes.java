package io.fencelog.simulator;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** The distribution of each seed's longest wait for writes, which shows the margin to the limit of 5 seconds. */
final class ResumeTimes {
    private static final long BUCKET_MILLIS = 500;
    private static final int SLOWEST_SEED_COUNT = 10;

    private final SortedMap<Long, Long> seedCountByBucketStart = new TreeMap<>();
    private final NavigableMap<Long, Long> slowestSeedByMillis = new TreeMap<>(Comparator.reverseOrder());

    void add(long seed, long resumeMillis) {
        seedCountByBucketStart.merge(resumeMillis / BUCKET_MILLIS * BUCKET_MILLIS, 1L, Long::sum);
        slowestSeedByMillis.putIfAbsent(resumeMillis, seed);
        if (slowestSeedByMillis.size() > SLOWEST_SEED_COUNT) {
            slowestSeedByMillis.pollLastEntry();
        }
    }

    @Override
    public String toString() {
        return "seedCountByResumeMillis=%s%nslowestSeedByResumeMillis=%s"
                .formatted(seedCountByBucketStart, slowestSeedByMillis);
    }
}
