package io.fencelog.cli;

import io.fencelog.harness.bench.workload.KeyMode;
import io.fencelog.harness.chaos.ScenarioOptions;
import io.fencelog.harness.chaos.ScenarioResult;
import io.fencelog.harness.chaos.ScenarioRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "chaos",
        description = "Runs a fault scenario under peak load on a temporary cluster, and checks every answer.",
        footer = "Example for a small machine: fencelog chaos paused-leader --scale 0.05 --shards 4")
final class ChaosCommand implements Callable<Integer> {
    @Mixin
    Output output = new Output();

    @Parameters(
            paramLabel = "SCENARIO",
            completionCandidates = ScenarioNames.class,
            description = "One of: ${COMPLETION-CANDIDATES}.",
            showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER)
    String scenario = "";

    @Option(names = "--nodes", paramLabel = "N", description = "The number of processes; each shard has 5 replicas.")
    int nodes = 5;

    @Option(names = "--shards", paramLabel = "N", description = "The number of shards.")
    int shards = 40;

    @Option(
            names = "--scale",
            paramLabel = "FRACTION",
            description = "Multiplies the write rate, the accounts and the required sizes; 1 is full size.")
    double scale = 1;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects the load, and the faults of random and cards. If absent, one is drawn and printed.")
    @Nullable
    Long seed;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of random and cards.")
    int durationSeconds = 60;

    @Option(
            names = "--retention-bytes",
            paramLabel = "BYTES",
            description = "The records that each shard retains during random; 0 retains all.")
    long retentionBytes;

    @Option(
            names = "--idempotency-keys",
            paramLabel = "KIND",
            description = "The keys of the load: none, random or ordered.")
    KeyMode idempotencyKeys = KeyMode.NONE;

    @Option(names = "--temp-dir", paramLabel = "DIR", description = "Where to create the temporary cluster.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--history", paramLabel = "FILE", description = "Keeps the history, for `fencelog check`.")
    @Nullable
    Path historyFile;

    @Override
    public Integer call() throws IOException {
        ScenarioOptions options;
        try {
            options = new ScenarioOptions(
                    nodes,
                    shards,
                    scale,
                    seed == null ? new Random().nextInt(Integer.MAX_VALUE) : seed,
                    durationSeconds,
                    retentionBytes,
                    idempotencyKeys,
                    parentDirectory,
                    historyFile);
            ScenarioRunner.checkScenario(scenario, options);
        } catch (IllegalArgumentException e) {
            Output.printProgress("error: " + e.getMessage());
            return ExitCode.USAGE;
        }
        ScenarioResult result = ScenarioRunner.runScenario(scenario, options, Output::printProgress);
        output.printResult(result, result.formatSummary());
        return ExitCodes.of(result.isPassed());
    }

    static final class ScenarioNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return ScenarioRunner.getScenarioNames().iterator();
        }
    }
}
