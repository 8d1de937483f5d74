package io.fencelog.cli;

import io.fencelog.harness.bench.report.BenchResult;
import io.fencelog.harness.bench.report.ResultMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "merge",
        description = "Prints the joint report of all generators of one run, and completes their check.")
final class BenchMergeCommand implements Callable<Integer> {
    @ParentCommand
    BenchCommand parent = new BenchCommand();

    @Mixin
    BenchReportOptions report = new BenchReportOptions();

    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            showDefaultValue = Visibility.NEVER,
            description = "The output of each `bench --generator`.")
    List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        List<BenchResult> results = new ArrayList<>();
        // These options may also precede the word merge.
        report.output.json |= parent.report.output.json;
        report.reportFile = report.reportFile == null ? parent.report.reportFile : report.reportFile;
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
