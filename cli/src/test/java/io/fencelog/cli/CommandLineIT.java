package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Limits;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import io.fencelog.server.status.StatusClient;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Runs the server archive's launcher with invalid and unusual input. */
class CommandLineIT {
    private static Installation installation;
    private static int basePort;

    @BeforeAll
    static void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        // The space makes an unquoted path in a script fail.
        installation = new Installation(temporaryDirectory.resolve("server archive"));
        basePort = ClusterSpec.reserveBasePort(1);
        installation.runCommand(
                "fencelog cluster up --state-machine log --nodes 1 --shards 1 --heap 256 --base-port " + basePort);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        installation.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            2; fencelog status --verbose; Unknown option: '--verbose'
            2; fencelog status --timeout 5; not a duration
            2; fencelog resolve engine-7; CLIENT:SHARD:EPOCH:SEQUENCE
            2; fencelog ledger transfer 1 2 0; amount=0
            2; fencelog ledger deposit 1 12.50; '12.50'
            2; fencelog read; --shard
            2; fencelog trim --shard 0 --before 1; --yes
            2; fencelog consumer delete reporting; --yes
            2; fencelog status --tls-ca ca.pem; --tls-key
            2; fencelog append key $'\\xff'; not valid UTF-8
            2; fencelog cluster up --dir new --shards 0; shards=0
            2; fencelog client fence 'a b'; U+0020
            2; fencelog append key value --client-id a:b; U+003A
            2; fencelog config get retention; retentionBytes
            2; fencelog config set retention 1; retentionBytes
            2; fencelog config set preferredZone a; preferredLeaderZone
            2; fencelog config set retentionBytes 1g; not an integer
            1; fencelog consumer delete reporting --yes; consumer=reporting has no checkpoint
            1; fencelog check missing; no such file: missing
            1; fencelog read --shard 1; --shard=1
            1; fencelog status --dir missing; fencelog cluster up
            1; fencelog cluster up --shards 2; --shards=2
            1; fencelog server --config missing.yaml --node 1; missing.yaml
            1; fencelog init --config fencelog-data/cluster.yaml; node-1
            1; head -c 1048577 /dev/zero | fencelog append key; 1048576
            1; JAVA_HOME=missing fencelog status; JAVA_HOME
            """)
    void rejectsInvalidInputWithItsCause(int exitCode, String command, String expectedMessage) throws Exception {
        Installation.Result result = installation.runCommand(exitCode, command);
        assertThat(result.errorOutput()).contains(expectedMessage);
        assertThat(result.output()).isEmpty();
    }

    @Test
    void preservesNonAsciiArgumentsInTheCLocale() throws Exception {
        JsonNode record = appendAndRead("fencelog append @stdout $'5 \\xe2\\x82\\xac' --json");
        assertThat(record.get("key").stringValue()).isEqualTo("@stdout");
        assertThat(record.get("payload").binaryValue())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("5 €");
    }

    @Test
    void preservesTheLargestBinaryPayload() throws Exception {
        byte[] payload = new byte[Limits.MAX_PAYLOAD_BYTES];
        new Random(1).nextBytes(payload);
        Files.write(installation.getDirectory().resolve("payload"), payload);
        assertThat(appendAndRead("fencelog append key --json < payload")
                        .get("payload")
                        .binaryValue())
                .isEqualTo(payload);
    }

    @Test
    void directoryOptionOverridesServersVariable() throws Exception {
        for (String command : List.of("read --shard 0", "consumer list", "node add 1")) {
            installation.runCommand("FENCELOG_SERVERS=127.0.0.1:invalid fencelog " + command + " --dir fencelog-data");
        }
        assertThat(installation
                        .runCommand(1, "FENCELOG_SERVERS=127.0.0.1:invalid fencelog consumer list")
                        .errorOutput())
                .contains("127.0.0.1:invalid");
    }

    @Test
    void printsMoreRecordsThanFitInItsHeap() throws Exception {
        long firstOffset;
        try (FencelogClient client = FencelogClient.builder()
                .servers("127.0.0.1:" + (basePort + 10))
                .clientId("large")
                .connect()) {
            firstOffset = client.describe(0).join().endOffset();
            for (int index = 0; index < 41; index++) {
                client.append(new byte[0], new byte[Limits.MAX_PAYLOAD_BYTES]).join();
            }
        }
        for (String command : List.of("read", "read --json", "tail", "tail --json")) {
            String pipeline =
                    "FENCELOG_JAVA_OPTS=-Xmx32m fencelog %s --shard 0 --from %d --limit 40 | grep -o large:0:1: | wc -l";
            assertThat(installation
                            .runCommand(pipeline.formatted(command, firstOffset))
                            .output()
                            .strip())
                    .as(command)
                    .isEqualTo("40");
        }
    }

    @Test
    void refusesAnotherClusterOnTheSamePorts() throws Exception {
        assertThat(installation
                        .runCommand(
                                1,
                                "fencelog cluster up --dir same-ports --nodes 1 --shards 1 --heap 128 --base-port "
                                        + basePort)
                        .errorOutput())
                .contains("in use");
        for (String command : List.of("append key value", "status", "bench")) {
            assertThat(installation
                            .runCommand(1, "fencelog " + command + " --dir same-ports")
                            .errorOutput())
                    .contains("expected clusterId=");
        }
    }

    @Test
    void debitedTransferIsNotReportedAsAFailure() throws Exception {
        installation.runCommand("fencelog cluster up --dir split --nodes 2 --shards 2 --replicas 1 --heap 128");
        // Account 1 and client ID 1 belong to shard 1, and account 4 to shard 0.
        installation.runCommand("fencelog ledger deposit 1 100 --dir split");
        int creditNodeId = installation
                .runCommand("fencelog status --dir split --json || true")
                .parseJson()
                .at("/nodes/0/placement/0/0")
                .intValue();
        LocalCluster cluster = LocalCluster.open(installation.getDirectory().resolve("split"));
        cluster.getProcess(creditNodeId).kill();

        JsonNode outcome = installation
                .runCommand(4, "fencelog ledger transfer 1 4 30 --client-id 1 --dir split --timeout 5s --json")
                .parseJson();
        assertThat(outcome.get("outcome").stringValue()).isEqualTo("committed");
        assertThat(outcome.get("creditPending").booleanValue()).isTrue();

        installation.runCommand("fencelog cluster up --dir split");
        try (FencelogTransport transport = cluster.createClientBuilder().connectTransport()) {
            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    () -> "the credit",
                    () -> LedgerClient.getBalance(transport, 4).join() == 30);
        }
        cluster.destroy();
    }

    @Test
    void demoPassesAndDeletesItsCluster() throws Exception {
        Path temporaryDirectory =
                Files.createDirectory(installation.getDirectory().resolve("demo"));
        assertThat(installation
                        .runCommand("FENCELOG_JAVA_OPTS=-Djava.io.tmpdir=demo fencelog demo")
                        .output())
                .containsIgnoringCase("committed")
                .containsIgnoringCase("never");
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    @Test
    void runsThroughASymbolicLinkFromAnotherDirectory() throws Exception {
        JsonNode status = installation
                .runCommand(
                        "mkdir other && cd other && ln -s ../bin/fencelog link && ./link status --dir ../fencelog-data --json")
                .parseJson();
        assertThat(status.get("healthy").booleanValue()).isTrue();
    }

    @Test
    void foregroundServerCommitsAndStopsOnSigterm() throws Exception {
        Endpoints endpoints = PortReservation.reserveBlocks(1).getEndpoints();
        Path directory = installation.getDirectory();
        NodeConfig node = NodeConfig.of(1, endpoints, directory.resolve("single"));
        ConfigFile.save(ClusterConfig.of("single", 1, 1, "log", List.of(node)), directory.resolve("single.yaml"));
        installation.runCommand("fencelog init --config single.yaml");
        Process server = installation
                .createProcessBuilder(
                        "exec fencelog server --config single.yaml --node 1 --data single >single.log 2>&1")
                .start();
        try {
            StatusClient statusClient = new StatusClient(null, Duration.ofSeconds(5));
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "the server",
                    () -> statusClient.fetchReachable(List.of(node.toNodeInfo())).stream()
                            .anyMatch(report -> report.phase().equals("running")));
            String servers = " --servers 127.0.0.1:" + endpoints.clientPort() + " --timeout 60s";
            assertThat(installation.runCommand("fencelog append key value --client-id first" + servers))
                    .isEqualTo(new Installation.Result(
                            0, "committed first:0:1:1 offset=0 result=\"\"\n", "sending first:0:1:1\n"));
            server.destroy();
            assertThat(server.waitFor(60, TimeUnit.SECONDS)).isTrue();
            // inspect refuses a directory that a process still locks.
            assertThat(installation.runCommand("fencelog inspect single").output())
                    .contains("No damage found.");
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    @Test
    void stalePidFileDoesNotStopAnUnrelatedProcess() throws Exception {
        Path directory = installation.getDirectory().resolve("stale");
        LocalCluster.create(directory, ClusterSpec.ofLedger(1, 1, ClusterSpec.reserveBasePort(1)));
        Process unrelated = new ProcessBuilder("sleep", "600").start();
        try {
            Files.writeString(directory.resolve("node-1/pid"), unrelated.pid() + "\n");
            installation.runCommand("fencelog cluster down --dir stale");
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    private static JsonNode appendAndRead(String appendCommand) throws IOException, InterruptedException {
        long offset =
                installation.runCommand(appendCommand).parseJson().get("offset").longValue();
        return installation
                .runCommand("fencelog read --shard 0 --limit 1 --json --from " + offset)
                .parseJson()
                .get("records")
                .get(0);
    }
}
