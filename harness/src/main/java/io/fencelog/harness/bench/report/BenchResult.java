package io.fencelog.harness.bench.report;

import static io.fencelog.harness.bench.context.LatencyRecorder.getMillis;

import io.fencelog.checker.CheckReport;
import io.fencelog.harness.bench.context.LatencyKind;
import io.fencelog.harness.bench.context.Measurements;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run; component names are the keys of {@code bench --json}, which docs/bench.md defines. Rates and
 * latencies leave out the warm-up, and counts include it. The server figures are null for a remote cluster, and {@code generator} unless the result is to be merged.
 */
public record BenchResult(
        String name,
        long seed,
        double durationSeconds,
        double warmupSeconds,
        long offeredRate,
        long achievedRate,
        long goodput,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        long over2s,
        WorstShard worstShard,
        @Nullable Backlogs backlogs,
        @Nullable Recovery recovery,
        long committed,
        long never,
        long unsettled,
        long refused,
        long unsent,
        long clientRestarts,
        Latencies creditLag,
        long maxUncredited,
        double readP99Ms,
        Latencies reads,
        Latencies resolves,
        Latencies subscriberLag,
        Latencies sendLag,
        TimeBreakdown timeBreakdown,
        double callsPerCommit,
        double maxClientIterationMs,
        long maxNodeIterationMs,
        double maxStatusMs,
        long elections,
        @Nullable Double serverCpuCores,
        @Nullable Long maxNodeResidentMiB,
        double benchCpuCores,
        @Nullable String firstError,
        long violations,
        CheckReport check,
        List<FaultSpan> faults,
        List<Second> timeline,
        @Nullable GeneratorData generator) {

    /** The rate and the latency percentiles of one kind of operation, and how many of them failed. */
    public record Latencies(long rate, double p50Ms, double p99Ms, double p999Ms, double maxMs, long failed) {
        static Latencies of(Histogram histogram, double seconds, long failedCount) {
            return new Latencies(
                    Math.round(histogram.getTotalCount() / seconds),
                    getMillis(histogram, 50),
                    getMillis(histogram, 99),
                    getMillis(histogram, 99.9),
                    getMillis(histogram, 100),
                    failedCount);
        }
    }

    /** One fault, from the start of its injection until it was undone. */
    public record FaultSpan(String label, List<Integer> nodes, double startSecond, double endSecond) {}

    /** The scheduled transfers that were acknowledged in the second that starts at {@code second}. */
    public record Second(
            int second,
            long offered,
            long committed,
            long goodput,
            long refused,
            long pending,
            double p50Ms,
            double p99Ms,
            double p999Ms,
            double maxMs,
            double creditP99Ms,
            double creditMaxMs,
            double serverCpuCores,
            long maxNodeResidentMiB,
            double benchCpuCores) {
        static Second of(
                int second,
                long offered,
                long refused,
                long pending,
                Histogram latency,
                Histogram creditLag,
                int timeoutMillis,
                double serverCpuCores,
                long maxNodeResidentMiB,
                double benchCpuCores) {
            return new Second(
                    second,
                    offered,
                    latency.getTotalCount(),
                    countTimely(latency, timeoutMillis),
                    refused,
                    pending,
                    getMillis(latency, 50),
                    getMillis(latency, 99),
                    getMillis(latency, 99.9),
                    getMillis(latency, 100),
                    getMillis(creditLag, 99),
                    getMillis(creditLag, 100),
                    roundToHundredths(serverCpuCores),
                    maxNodeResidentMiB,
                    roundToHundredths(benchCpuCores));
        }
    }

    /** Collects the figures after the run. {@code pendingCount} is the number of transfers that never committed. */
    public static BenchResult of(
            RunContext context,
            Map<LatencyKind, Histogram> histograms,
            long pendingCount,
            long electionCount,
            CheckReport check,
            List<FaultSpan> faults,
            List<Second> timeline,
            NodeTimeSampler nodeTimes,
            @Nullable GeneratorData generator) {
        Workload workload = context.workload;
        Measurements measurements = context.measurements;
        double endSecond = context.clock.toSecond(context.clock.getStopMicros());
        double seconds = endSecond - workload.warmupSeconds();
        int timeoutMillis = workload.clients().timeoutMillis();
        Function<LatencyKind, Histogram> histogram = kind -> Objects.requireNonNull(histograms.get(kind));
        Histogram commitLatency = histogram.apply(LatencyKind.COMMIT);
        Latencies commits = Latencies.of(commitLatency, seconds, 0);
        List<Second> measured = timeline.stream()
                .filter(sample -> sample.second + 1 > workload.warmupSeconds())
                .toList();
        boolean local = context.target.localCluster() != null;
        Latencies reads = Latencies.of(histogram.apply(LatencyKind.READ), seconds, measurements.failedReadCount.sum());
        return new BenchResult(
                workload.name(),
                workload.seed(),
                endSecond,
                workload.warmupSeconds(),
                Math.round(workload.rate().integrateRate(workload.warmupSeconds(), endSecond) / seconds),
                Math.round(measurements.measuredCommitCount.sum() / seconds),
                Math.round(countTimely(commitLatency, timeoutMillis) / seconds),
                commits.p50Ms,
                commits.p99Ms,
                commits.p999Ms,
                commits.maxMs,
                measurements.slowCommitCount.sum(),
                WorstShard.select(measurements.shardWaits, commits.maxMs),
                Backlogs.find(measurements.shardWaits),
                Recovery.find(timeline, faults, timeoutMillis),
                measurements.commitCount.sum(),
                measurements.neverCount.sum(),
                Math.max(pendingCount, check.unsettled()),
                measurements.refusedCount.sum(),
                measurements.unsentCount.sum(),
                measurements.clientRestartCount.sum(),
                Latencies.of(histogram.apply(LatencyKind.CREDIT_LAG), seconds, measurements.awaitedCreditCount.sum()),
                measurements.maxUncreditedCount.get(),
                reads.p99Ms,
                reads,
                Latencies.of(histogram.apply(LatencyKind.RESOLVE), seconds, measurements.failedResolveCount.sum()),
                Latencies.of(
                        histogram.apply(LatencyKind.SUBSCRIBER_LAG),
                        seconds,
                        measurements.trimmedSubscriptionCount.sum()),
                Latencies.of(histogram.apply(LatencyKind.SEND_LAG), seconds, 0),
                TimeBreakdown.of(nodeTimes.getStages(), histogram, nodeTimes.getNodeTimes()),
                roundToHundredths((double) context.getSentRecordCount() / Math.max(1, measurements.commitCount.sum())),
                roundToHundredths(measurements.maxClientIterationNanos.get() / 1e6),
                measurements.maxNodeIterationMillis.get(),
                check.maxStatusMs(),
                electionCount,
                local ? computeMean(measured, Second::serverCpuCores) : null,
                local
                        ? timeline.stream()
                                .mapToLong(Second::maxNodeResidentMiB)
                                .max()
                                .orElse(0)
                        : null,
                computeMean(measured, Second::benchCpuCores),
                measurements.getFirstError(),
                check.violations(),
                check,
                faults,
                timeline,
                generator);
    }

    /** Returns whether there is no violation and no unsettled transfer. */
    public boolean isPassed() {
        return violations == 0 && unsettled == 0;
    }

    /** Returns the figures and the checker's findings as lines of text. */
    public String formatSummary() {
        return TextReport.formatResult(this);
    }

    static long countTimely(Histogram latency, int timeoutMillis) {
        return latency.getCountBetweenValues(0, TimeUnit.MILLISECONDS.toMicros(timeoutMillis));
    }

    static double roundToHundredths(double value) {
        return Math.round(value * 100) / 100.0;
    }

    private static double computeMean(List<Second> samples, ToDoubleFunction<Second> field) {
        return roundToHundredths(samples.stream().mapToDouble(field).average().orElse(0));
    }
}
