package io.fencelog.harness.bench.report;

import io.fencelog.checker.CheckReport;
import io.fencelog.checker.SampleEvidence;
import io.fencelog.checker.SumCheck;
import io.fencelog.harness.bench.context.LatencyKind;
import io.fencelog.harness.bench.context.ShardWaits;
import io.fencelog.harness.bench.report.BenchResult.Latencies;
import io.fencelog.harness.bench.report.BenchResult.Second;
import io.fencelog.harness.bench.workload.GeneratorShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Combines the results of all generators of one run, and makes the part of the sample check that needs them all. */
public final class ResultMerger {
    private final List<BenchResult> results;
    private final BenchResult first;
    private final int timeoutMillis;
    private final double measuredSeconds;

    private ResultMerger(List<BenchResult> results) {
        this.results = results;
        first = results.get(0);
        timeoutMillis = getData(first).timeoutMillis();
        measuredSeconds = first.durationSeconds() - first.warmupSeconds();
    }

    /** Reads the output of {@code bench --generator}, or throws {@link IllegalArgumentException}. */
    public static BenchResult readResult(Path file) throws IOException {
        String advice = "file=" + file + " is not the output of `fencelog bench --generator`";
        try {
            BenchResult result = JsonMapper.shared()
                    .readerFor(BenchResult.class)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(Files.readAllBytes(file));
            if (result == null || result.generator() == null) {
                throw new IllegalArgumentException(advice);
            }
            return result;
        } catch (JacksonException e) {
            throw new IllegalArgumentException(advice + ", or is incomplete", e);
        }
    }

    /** Throws {@link IllegalArgumentException} unless {@code results} has each generator of one run once. */
    public static BenchResult mergeResults(List<BenchResult> results) {
        List<BenchResult> sorted = results.stream()
                .sorted(Comparator.comparingInt(
                        result -> getData(result).share().index()))
                .toList();
        if (sorted.stream().map(result -> getData(result).runId()).distinct().count() != 1) {
            throw new IllegalArgumentException(
                    "the results belong to different runs; expected the same cluster, workload, --start-at and --sample-check");
        }
        List<GeneratorShare> shares =
                sorted.stream().map(result -> getData(result).share()).toList();
        int count = shares.get(0).count();
        if (!shares.equals(IntStream.range(0, count)
                .mapToObj(index -> new GeneratorShare(index, count))
                .toList())) {
            throw new IllegalArgumentException("expected each of " + count + " generators once, found " + shares);
        }
        return new ResultMerger(sorted).merge();
    }

    private BenchResult merge() {
        Histogram commitLatency = sumHistograms(LatencyKind.COMMIT);
        Latencies commits = Latencies.of(commitLatency, measuredSeconds, 0);
        Latencies reads = mergeLatencies(LatencyKind.READ, BenchResult::reads);
        List<Second> timeline = mergeTimelines();
        CheckReport check = mergeChecks();
        long committedCount = sumCounts(BenchResult::committed);
        List<ShardWaits> shards = mergeShards();
        return new BenchResult(
                first.name(),
                first.seed(),
                first.durationSeconds(),
                first.warmupSeconds(),
                sumCounts(BenchResult::offeredRate),
                sumCounts(BenchResult::achievedRate),
                sumCounts(BenchResult::goodput),
                commits.p50Ms(),
                commits.p99Ms(),
                commits.p999Ms(),
                commits.maxMs(),
                sumCounts(BenchResult::over2s),
                WorstShard.select(shards, commits.maxMs()),
                Backlogs.find(shards),
                Recovery.find(timeline, first.faults(), timeoutMillis),
                committedCount,
                sumCounts(BenchResult::never),
                sumCounts(BenchResult::unsettled),
                sumCounts(BenchResult::refused),
                sumCounts(BenchResult::unsent),
                sumCounts(BenchResult::clientRestarts),
                mergeLatencies(LatencyKind.CREDIT_LAG, BenchResult::creditLag),
                (long) findMax(BenchResult::maxUncredited),
                reads.p99Ms(),
                reads,
                mergeLatencies(LatencyKind.RESOLVE, BenchResult::resolves),
                mergeLatencies(LatencyKind.SUBSCRIBER_LAG, BenchResult::subscriberLag),
                mergeLatencies(LatencyKind.SEND_LAG, BenchResult::sendLag),
                Collections.max(
                                results,
                                Comparator.comparingInt(
                                        result -> result.timeBreakdown().nodes().size()))
                        .timeBreakdown()
                        .withGenerators(this::sumHistograms),
                sumFigures(result -> result.callsPerCommit() * result.committed() / Math.max(1, committedCount)),
                findMax(BenchResult::maxClientIterationMs),
                (long) findMax(BenchResult::maxNodeIterationMs),
                check.maxStatusMs(),
                (long) findMax(BenchResult::elections),
                first.serverCpuCores(),
                first.maxNodeResidentMiB(),
                sumFigures(BenchResult::benchCpuCores),
                results.stream()
                        .flatMap(result -> Stream.ofNullable(result.firstError()))
                        .findFirst()
                        .orElse(null),
                check.violations(),
                check,
                first.faults(),
                timeline,
                null);
    }

    private CheckReport mergeChecks() {
        CheckReport check = results.stream()
                .map(BenchResult::check)
                .reduce(CheckReport::add)
                .orElseThrow();
        List<SampleEvidence> evidence = results.stream()
                .flatMap(result -> Stream.ofNullable(getData(result).evidence()))
                .toList();
        return evidence.isEmpty() ? check : check.add(SumCheck.checkEvidence(evidence));
    }

    private List<ShardWaits> mergeShards() {
        List<ShardWaits> shards = Stream.generate(ShardWaits::new)
                .limit(getData(first).shards().size())
                .toList();
        for (BenchResult result : results) {
            for (int shard = 0; shard < shards.size(); shard++) {
                GeneratorData.ShardData data = getData(result).shards().get(shard);
                shards.get(shard).histogram().add(GeneratorData.decodeHistogram(data.histogram()));
                shards.get(shard).refusedCount().add(data.refused());
                shards.get(shard).backlogEndSecond().accumulate(data.backlogEndSecond());
            }
        }
        return shards;
    }

    /** A generator that was interrupted has a shorter timeline. */
    private List<Second> mergeTimelines() {
        return IntStream.range(0, (int) findMax(result -> result.timeline().size()))
                .mapToObj(second -> mergeSecond(
                        second,
                        results.stream()
                                .filter(result -> second < result.timeline().size())
                                .toList()))
                .toList();
    }

    private Second mergeSecond(int second, List<BenchResult> sources) {
        List<Second> samples =
                sources.stream().map(result -> result.timeline().get(second)).toList();
        List<GeneratorData.SecondHistograms> histograms = sources.stream()
                .map(result -> getData(result).seconds().get(second))
                .toList();
        return Second.of(
                second,
                samples.stream().mapToLong(Second::offered).sum(),
                samples.stream().mapToLong(Second::refused).sum(),
                samples.stream().mapToLong(Second::pending).sum(),
                sumEncoded(histograms.stream().map(GeneratorData.SecondHistograms::commits)),
                sumEncoded(histograms.stream().map(GeneratorData.SecondHistograms::credits)),
                timeoutMillis,
                samples.get(0).serverCpuCores(),
                samples.get(0).maxNodeResidentMiB(),
                samples.stream().mapToDouble(Second::benchCpuCores).sum());
    }

    private Latencies mergeLatencies(LatencyKind kind, Function<BenchResult, Latencies> field) {
        return Latencies.of(
                sumHistograms(kind),
                measuredSeconds,
                sumCounts(result -> field.apply(result).failed()));
    }

    private Histogram sumHistograms(LatencyKind kind) {
        return sumEncoded(results.stream()
                .map(result ->
                        Objects.requireNonNull(getData(result).histograms().get(kind))));
    }

    private static Histogram sumEncoded(Stream<String> encoded) {
        List<Histogram> histograms = encoded.map(GeneratorData::decodeHistogram).toList();
        histograms.stream().skip(1).forEach(histograms.get(0)::add);
        return histograms.get(0);
    }

    private long sumCounts(ToLongFunction<BenchResult> field) {
        return results.stream().mapToLong(field).sum();
    }

    private double sumFigures(ToDoubleFunction<BenchResult> field) {
        return BenchResult.roundToHundredths(results.stream().mapToDouble(field).sum());
    }

    private double findMax(ToDoubleFunction<BenchResult> field) {
        return results.stream().mapToDouble(field).max().orElseThrow();
    }

    private static GeneratorData getData(BenchResult result) {
        return Objects.requireNonNull(result.generator());
    }
}
