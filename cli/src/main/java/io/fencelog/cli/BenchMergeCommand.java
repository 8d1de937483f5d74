package io.fencelog.cli;

import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.ResultMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "merge",
        description = "Prints the joint report of all generators of one run, and completes their check.")
final class BenchMergeCommand implements Callable<Integer> {
    @Mixin
    BenchReportOptions report = new BenchReportOptions();

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The output of each `bench --generator`.")
    List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        List<BenchResult> results = new ArrayList<>();
        try {
            BenchReportOptions.checkOutputFile("--report", report.reportFile);
            for (Path file : files) {
                results.add(ResultMerger.readResult(file));
            }
            return report.writeResult(ResultMerger.mergeResults(results));
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }
}
