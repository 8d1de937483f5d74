package io.fencelog.cli;

import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.workload.GeneratorShare;
import io.fencelog.harness.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        subcommands = BenchMergeCommand.class,
        description = "Runs open-loop transfer load with optional faults, and checks every answer.",
        footer = "Example: fencelog bench --workload workloads/kill-leader.json --report report.html")
final class BenchCommand implements Callable<Integer> {
    private static final Duration MAX_START_DELAY = Duration.ofDays(1);

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    BenchReportOptions report = new BenchReportOptions();

    @Option(names = "--workload", paramLabel = "FILE", description = "A workload file; the peak workload if absent.")
    @Nullable
    Path workloadFile;

    @Option(names = "--rate", paramLabel = "N", description = "Transfers per second; overrides the workload.")
    @Nullable
    Double rate;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The length of the run, warm-up included; overrides the workload.")
    @Nullable
    Double durationSeconds;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description =
                    "The time left out of rates and latencies. If absent, the workload's, or a quarter of a --duration that is too short for it.")
    @Nullable
    Double warmupSeconds;

    @Option(names = "--history", paramLabel = "FILE", description = "Keeps the history, for `fencelog check`.")
    @Nullable
    Path historyFile;

    @Option(
            names = "--generator",
            paramLabel = "I/N",
            description = "Offers one of N equal shares of the workload, and prints JSON for `bench merge`.")
    @Nullable
    String generator;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_MILLIS",
            description = "When the load starts; the same for all generators. It is also the default seed.")
    @Nullable
    Long startAtMillis;

    @Option(
            names = "--sample-check",
            description =
                    "Checks every outcome, the audit, each shard's sums and sampled balances, without a history or the logs.")
    boolean sampleCheck;

    @Option(
            names = "--fund-only",
            description = "Funds the accounts, or a generator's share of them, and sends no load.")
    boolean fundOnly;

    @Option(
            names = "--client-prefix",
            paramLabel = "NAME",
            description =
                    "Starts every client ID. With TLS, use the certificate's identity. Concurrent runs need different suffixes, such as bench.a and bench.b.")
    String clientIdPrefix = BenchOptions.DEFAULT_CLIENT_ID_PREFIX;

    @Override
    public Integer call() throws IOException {
        Workload workload;
        BenchOptions options;
        try {
            workload = readWorkload();
            options = createOptions();
            BenchReportOptions.checkOutputFile("--history", historyFile);
            BenchReportOptions.checkOutputFile("--report", report.reportFile);
        } catch (IllegalArgumentException e) {
            Output.printProgress("error: " + e.getMessage());
            return ExitCode.USAGE;
        }
        if (cluster.findInstanceId() != null) {
            cluster.connectTransport().close();
        }
        BenchTarget target = new BenchTarget(cluster.getServers(), cluster.getTls(), cluster.findLocalCluster());
        if (fundOnly) {
            try (BenchRun run = BenchRun.prepare(workload.withFaults(List.of()), target, options)) {
                report.output.printResult(
                        Map.of("funded", run.getFundedCount()), "Funded " + run.getFundedCount() + " accounts.");
            }
            return ExitCodes.SUCCESS;
        }
        BenchResult result = BenchRun.execute(workload, target, options);
        if (generator != null) {
            Output.printProgress(result.formatSummary());
            report.output.json = true;
        }
        return report.writeResult(result);
    }

    private BenchOptions createOptions() {
        GeneratorShare share = generator == null ? null : GeneratorShare.parse(generator);
        Instant startAt = startAtMillis == null || fundOnly ? null : Instant.ofEpochMilli(startAtMillis);
        if (startAt == null && share != null && share.count() > 1 && !fundOnly) {
            throw new IllegalArgumentException(
                    "--generator=" + generator + " requires --start-at, with the same time for all generators");
        }
        Instant now = Instant.now();
        if (startAt != null && (startAt.isBefore(now) || startAt.isAfter(now.plus(MAX_START_DELAY)))) {
            throw new IllegalArgumentException(
                    "--start-at=%d is %s; expected milliseconds since 1970, within a day after %d"
                            .formatted(startAtMillis, startAt, now.toEpochMilli()));
        }
        return new BenchOptions(
                historyFile, clientIdPrefix, Output::printProgress, share, startAt, sampleCheck || fundOnly);
    }

    private Workload readWorkload() {
        long seed = Objects.requireNonNullElseGet(startAtMillis, Workload::drawSeed);
        Workload workload = workloadFile == null ? Workload.createPeak(seed) : Workload.read(workloadFile, seed);
        double duration = Objects.requireNonNullElse(durationSeconds, workload.durationSeconds());
        double defaultWarmup = durationSeconds != null && duration <= workload.warmupSeconds()
                ? duration / 4
                : workload.warmupSeconds();
        workload = workload.withTimes(duration, Objects.requireNonNullElse(warmupSeconds, defaultWarmup));
        if (rate != null) {
            workload = workload.withRate(rate);
        }
        workload.checkRunnable();
        return workload;
    }
}
