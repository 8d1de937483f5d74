package io.fencelog.cli;

import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the common commands and restarts nodes in one JVM, so that {@code bin/share-classes} can list the classes they load. */
public final class ClassListTraining {
    private static final List<String> COMMANDS = List.of(
            "ledger deposit 1 100",
            "ledger transfer 1 4 10 --json",
            "ledger transfer 4 1 10 --idempotency-key training",
            "ledger balance 1",
            "read --key 1",
            "consumer list",
            "status",
            "status --json");

    private ClassListTraining() {}

    /** Ignores the commands' results: a failure only shortens the class list. */
    public static void main(String[] arguments) throws IOException {
        PrintStream errorOutput = System.err;
        System.setOut(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8));
        System.setErr(System.out);
        Path directory = Files.createTempDirectory("fencelog-");
        Path configFile = directory.resolve(LocalCluster.CONFIG_FILE);
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(3)
                .shards(2)
                .configure(config -> config.withFaultInjection(true))
                .stateMachine(LedgerStateMachine.NAME)
                .start()) {
            ConfigFile.save(cluster.getConfig(), configFile);
            runCommands(directory);
            cluster.crashNode(1);
            cluster.crashNode(2);
            cluster.startNode(1);
            cluster.startNode(2);
            cluster.awaitReady();
            runCommands(directory);
        } finally {
            System.setErr(errorOutput);
            Files.deleteIfExists(configFile);
            Files.delete(directory);
        }
    }

    private static void runCommands(Path directory) {
        for (String command : COMMANDS) {
            Main.execute(Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--dir=" + directory))
                    .toArray(String[]::new));
        }
    }
}
