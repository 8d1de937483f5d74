package io.fencelog.harness.bench.context;

import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.AtomicHistogram;

/** The waits of one shard's committed transfers in microseconds, the number of its refused ones, and when the last slow one committed. Thread-safe. */
public record ShardWaits(AbstractHistogram histogram, LongAdder refusedCount, DoubleAccumulator backlogEndSecond) {
    /** With three digits, as in {@link LatencyRecorder}, 2,000 shards would take 500 MB. */
    private static final int SIGNIFICANT_DIGITS = 2;

    public ShardWaits() {
        this(
                new AtomicHistogram(LatencyRecorder.MAX_MICROS, SIGNIFICANT_DIGITS),
                new LongAdder(),
                new DoubleAccumulator(Math::max, 0));
    }
}
