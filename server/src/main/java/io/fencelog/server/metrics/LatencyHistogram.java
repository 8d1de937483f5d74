package io.fencelog.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts durations in fixed buckets. The Prometheus client's own histogram takes a lock in {@code observe} while a
 * scrape runs, which would let the scraping thread stall the event loop.
 */
final class LatencyHistogram {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double[] DEFAULT_BOUNDS_SECONDS = {
        0.0001,
        0.00025,
        0.0005,
        0.001,
        0.002,
        0.005,
        0.01,
        0.02,
        0.05,
        0.1,
        0.25,
        0.5,
        1,
        2,
        5,
        Double.POSITIVE_INFINITY
    };

    private final double[] upperBoundsSeconds;
    private final AtomicLongArray bucketCounts;
    private final AtomicLong totalNanos = new AtomicLong();

    LatencyHistogram() {
        this(DEFAULT_BOUNDS_SECONDS);
    }

    /** The last bound must be infinite. */
    LatencyHistogram(double[] upperBoundsSeconds) {
        this.upperBoundsSeconds = upperBoundsSeconds;
        bucketCounts = new AtomicLongArray(upperBoundsSeconds.length);
    }

    void record(long nanos) {
        record(nanos, 1);
    }

    void record(long nanos, int count) {
        double seconds = nanos / NANOS_PER_SECOND;
        int bucket = 0;
        while (seconds > upperBoundsSeconds[bucket]) {
            bucket++;
        }
        bucketCounts.addAndGet(bucket, count);
        totalNanos.addAndGet(nanos * count);
    }

    HistogramSnapshot createSnapshot(String name, String help) {
        return HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(createDataPoint(Labels.EMPTY))
                .build();
    }

    HistogramSnapshot.HistogramDataPointSnapshot createDataPoint(Labels labels) {
        long[] counts = new long[bucketCounts.length()];
        Arrays.setAll(counts, bucketCounts::get);
        return HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBoundsSeconds, counts))
                .sum(totalNanos.get() / NANOS_PER_SECOND)
                .build();
    }
}
