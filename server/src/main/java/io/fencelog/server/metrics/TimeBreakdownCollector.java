package io.fencelog.server.metrics;

import io.fencelog.protocol.AppendSampling;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.StageTimer;
import io.fencelog.server.net.LoopTimes;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Defines the metrics that show where a node's time goes: the stages of sampled appends, and the activities of the event loop and the I/O threads. */
final class TimeBreakdownCollector implements MultiCollector {
    /** From 10 microseconds to 7 seconds, fine enough to interpolate a percentile to within about 10%. */
    private static final double[] UPPER_BOUNDS_SECONDS = DoubleStream.concat(
                    IntStream.rangeClosed(-6, -1)
                            .boxed()
                            .flatMapToDouble(exponent -> IntStream.of(10, 15, 20, 30, 50, 70)
                                    .mapToDouble(digits -> digits / Math.pow(10, -exponent))),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final Map<StageTimer.Stage, LatencyHistogram> histograms = new EnumMap<>(StageTimer.Stage.class);
    private volatile @Nullable LoopTimes loopTimes;
    private volatile List<LoopTimes> ioThreadTimes = List.of();

    TimeBreakdownCollector() {
        for (StageTimer.Stage stage : StageTimer.Stage.values()) {
            histograms.put(stage, new LatencyHistogram(UPPER_BOUNDS_SECONDS));
        }
    }

    void setLoopTimes(LoopTimes loopTimes, List<LoopTimes> ioThreadTimes) {
        this.ioThreadTimes = ioThreadTimes;
        this.loopTimes = loopTimes;
    }

    StageTimer startTimer(Request request) {
        return AppendSampling.listSampledAppends(request).isEmpty()
                ? StageTimer.NONE
                : new SampleTimer(request.countAppendedRecords());
    }

    @Override
    public MetricSnapshots collect() {
        HistogramSnapshot.Builder stages = HistogramSnapshot.builder()
                .name("fencelog_append_stage_duration_seconds")
                .help("Time that the records of one append in 16 spend in each stage.");
        histograms.forEach((stage, histogram) -> stages.dataPoint(
                histogram.createDataPoint(Labels.of("stage", stage.name().toLowerCase(Locale.ROOT)))));
        CounterSnapshot.Builder loop = CounterSnapshot.builder()
                .name("fencelog_loop_seconds")
                .help("Time of the event loop by activity; running includes sending and polling.");
        Optional.ofNullable(loopTimes)
                .flatMap(LoopTimes::readTotals)
                .ifPresent(totals -> loop.dataPoint(createLoopPoint("running", totals.runningNanos()))
                        .dataPoint(createLoopPoint("run_queue", totals.runQueueNanos()))
                        .dataPoint(createLoopPoint("sending", totals.sendingNanos()))
                        .dataPoint(createLoopPoint("polling", totals.pollingNanos())));
        return new MetricSnapshots(stages.build(), loop.build(), collectIoTimes());
    }

    private CounterSnapshot collectIoTimes() {
        List<LoopTimes.Totals> threads = ioThreadTimes.stream()
                .flatMap(times -> times.readTotals().stream())
                .toList();
        return CounterSnapshot.builder()
                .name("fencelog_io_thread_seconds")
                .help("Time of all I/O threads by activity; running includes polling.")
                .dataPoint(createLoopPoint(
                        "running",
                        threads.stream()
                                .mapToLong(LoopTimes.Totals::runningNanos)
                                .sum()))
                .dataPoint(createLoopPoint(
                        "run_queue",
                        threads.stream()
                                .mapToLong(LoopTimes.Totals::runQueueNanos)
                                .sum()))
                .dataPoint(createLoopPoint(
                        "polling",
                        threads.stream()
                                .mapToLong(LoopTimes.Totals::pollingNanos)
                                .sum()))
                .build();
    }

    private static CounterSnapshot.CounterDataPointSnapshot createLoopPoint(String activity, long nanos) {
        return CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of("activity", activity))
                .value(nanos / 1e9)
                .build();
    }

    private final class SampleTimer implements StageTimer {
        private final int recordCount;
        private long startNanos = System.nanoTime();

        SampleTimer(int recordCount) {
            this.recordCount = recordCount;
        }

        @Override
        public void endStage(Stage stage) {
            long endNanos = System.nanoTime();
            Objects.requireNonNull(histograms.get(stage)).record(endNanos - startNanos, recordCount);
            startNanos = endNanos;
        }
    }
}
