package io.fencelog.harness.bench.context;

import io.fencelog.harness.bench.workload.Workload;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Collects durations in microseconds from many threads, which share no memory and never wait for the reader. */
public final class LatencyRecorder {
    static final long MAX_MICROS = TimeUnit.SECONDS.toMicros(2L * Workload.MAX_SECONDS);
    private static final int SIGNIFICANT_DIGITS = 3;

    private final Queue<SingleWriterRecorder> recorders = new ConcurrentLinkedQueue<>();

    @SuppressWarnings("ThreadLocalUsage") // The recording threads end with the run.
    private final ThreadLocal<SingleWriterRecorder> threadRecorder = ThreadLocal.withInitial(() -> {
        SingleWriterRecorder recorder = new SingleWriterRecorder(MAX_MICROS, SIGNIFICANT_DIGITS);
        recorders.add(recorder);
        return recorder;
    });

    public static double getMillis(AbstractHistogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1e3;
    }

    void recordMicros(long micros) {
        threadRecorder.get().recordValue(micros);
    }

    /** Returns the durations that were recorded since the previous call. */
    public Histogram takeHistogram() {
        Histogram sum = new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
        recorders.forEach(recorder -> sum.add(recorder.getIntervalHistogram()));
        return sum;
    }
}
