package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.context.ProcessMeter;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** Samples throughput, latency and resource use once a second, and reports each sample as a progress line. */
public final class TimelineSampler {
    private final RunContext context;
    private final LongSupplier pendingCount;
    private final ProcessMeter meter = new ProcessMeter();
    private final List<BenchResult.Second> seconds = new ArrayList<>();
    private final List<GeneratorData.SecondHistograms> histograms = new ArrayList<>();
    private double previousSecond;
    private long previousRefusedCount;

    public TimelineSampler(RunContext context, LongSupplier pendingCount) {
        this.context = context;
        this.pendingCount = pendingCount;
    }

    /** Samples until the load ends. */
    public void sampleSeconds() {
        context.takeMaxIterationNanos();
        meter.takeCpuSeconds(findServers());
        meter.takeCpuSeconds(List.of(ProcessHandle.current()));
        while (context.clock.awaitMicros(context.clock.toMicros(seconds.size() + 1))) {
            addSample();
            context.recorder.spillHistory();
        }
    }

    /** Returns the timeline. Its last second includes the commits that came after the load had ended. */
    public List<BenchResult.Second> finishTimeline() {
        addSample();
        return List.copyOf(seconds);
    }

    /** Returns the histograms of each second of the timeline, which only a generator keeps. */
    public List<GeneratorData.SecondHistograms> getHistograms() {
        return List.copyOf(histograms);
    }

    private void addSample() {
        double nowSecond = context.clock.toSecond(context.clock.getMicros());
        double elapsedSeconds = nowSecond - previousSecond;
        previousSecond = nowSecond;
        long refusedCount = context.measurements.refusedCount.sum() - previousRefusedCount;
        previousRefusedCount += refusedCount;
        Histogram latency = context.measurements.timelineLatency.takeHistogram();
        Histogram creditLag = context.measurements.timelineCreditLag.takeHistogram();
        List<ProcessHandle> servers = findServers();
        BenchResult.Second sample = BenchResult.Second.of(
                seconds.size(),
                Math.round(context.workload.rate().integrateRate(seconds.size(), seconds.size() + 1)),
                refusedCount,
                pendingCount.getAsLong(),
                latency,
                creditLag,
                context.workload.clients().timeoutMillis(),
                meter.takeCpuSeconds(servers) / elapsedSeconds,
                servers.stream().mapToLong(ProcessMeter::readResidentMiB).max().orElse(0),
                meter.takeCpuSeconds(List.of(ProcessHandle.current())) / elapsedSeconds);
        seconds.add(sample);
        if (context.options.generator() != null) {
            histograms.add(new GeneratorData.SecondHistograms(
                    GeneratorData.encodeHistogram(latency), GeneratorData.encodeHistogram(creditLag)));
        }
        long iterationNanos = context.takeMaxIterationNanos();
        if (seconds.size() > context.workload.warmupSeconds()) {
            context.measurements.maxClientIterationNanos.accumulateAndGet(iterationNanos, Math::max);
        }
        context.reportProgress(String.format(
                Locale.ROOT,
                "%4d s %,10d commits  p50 %7.2f  p99 %7.2f  max %8.2f ms %,9d pending%s%s",
                seconds.size(),
                sample.committed(),
                sample.p50Ms(),
                sample.p99Ms(),
                sample.maxMs(),
                sample.pending(),
                refusedCount > 0 ? String.format(Locale.ROOT, "  %,d refused", refusedCount) : "",
                sample.second() < context.workload.warmupSeconds() ? "  (warm-up)" : ""));
    }

    private List<ProcessHandle> findServers() {
        LocalCluster cluster = context.target.localCluster();
        return cluster == null
                ? List.of()
                : context.controlTransport.getMetadata().nodes().stream()
                        .flatMap(node -> cluster.getProcess(node.id()).findProcess().stream())
                        .toList();
    }
}
