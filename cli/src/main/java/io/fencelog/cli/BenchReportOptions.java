package io.fencelog.cli;

import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.HtmlReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where the result of a run goes. */
final class BenchReportOptions {
    @Mixin
    Output output = new Output();

    @Option(names = "--report", paramLabel = "FILE.html", description = "Plots latency and throughput over time.")
    @Nullable
    Path reportFile;

    /** Fails before the run, so that a mistyped path does not cost its results. */
    static void checkOutputFile(String option, @Nullable Path file) {
        if (file != null && (Files.isDirectory(file) || !Files.isDirectory(file.resolveSibling(".")))) {
            throw new IllegalArgumentException(option + "=" + file + " is not a file name in an existing directory");
        }
    }

    /** Returns the exit code. */
    int writeResult(BenchResult result) throws IOException {
        output.printResult(result, result.formatSummary());
        if (reportFile != null) {
            HtmlReport.write(result, reportFile);
        }
        return ExitCodes.of(result.isPassed());
    }
}
