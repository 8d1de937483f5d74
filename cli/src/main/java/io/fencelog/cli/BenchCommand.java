package io.fencelog.cli;

import io.fencelog.harness.bench.BenchRun;
import io.fencelog.harness.bench.context.BenchOptions;
import io.fencelog.harness.bench.context.BenchTarget;
import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.HtmlReport;
import io.fencelog.harness.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Runs open-loop transfer load with optional faults, and checks every answer.",
        footer = "Example: fencelog bench --workload workloads/kill-leader.json --report report.html")
final class BenchCommand implements Callable<Integer> {

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    Output output = new Output();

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

    @Option(names = "--report", paramLabel = "FILE.html", description = "Plots latency and throughput over time.")
    @Nullable
    Path reportFile;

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
            options = new BenchOptions(historyFile, clientIdPrefix, Output::printProgress);
            checkOutputFile("--history", historyFile);
            checkOutputFile("--report", reportFile);
        } catch (IllegalArgumentException e) {
            Output.printProgress("error: " + e.getMessage());
            return ExitCode.USAGE;
        }
        if (cluster.findInstanceId() != null) {
            cluster.connectTransport().close();
        }
        BenchResult result = BenchRun.execute(
                workload, new BenchTarget(cluster.getServers(), cluster.getTls(), cluster.findLocalCluster()), options);
        output.printResult(result, result.formatSummary());
        if (reportFile != null) {
            HtmlReport.write(result, reportFile);
        }
        return ExitCodes.of(result.isPassed());
    }

    private Workload readWorkload() {
        Workload workload = workloadFile == null ? Workload.createPeak() : Workload.read(workloadFile);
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

    /** Fails before the run, so that a mistyped path does not cost its results. */
    private static void checkOutputFile(String option, @Nullable Path file) {
        if (file != null && (Files.isDirectory(file) || !Files.isDirectory(file.resolveSibling(".")))) {
            throw new IllegalArgumentException(option + "=" + file + " is not a file name in an existing directory");
        }
    }
}
