package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs {@code backup create --follow} as a process, and the other commands beside it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FollowCommandsTest {
    private static final String KEY = "fencelog-test";

    /** The server of {@code .ci/s3-server}. Without one, no test sends a request. */
    private static final String ENDPOINT = "http://127.0.0.1:" + Integer.getInteger("fencelog.s3Port", 1);

    private static final Map<String, String> SDK_PROPERTIES = Map.of(
            "aws.accessKeyId", KEY,
            "aws.secretAccessKey", KEY,
            "aws.region", "us-east-1",
            "aws.endpointUrl", ENDPOINT,
            "aws.disableEc2Metadata", "true");

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private EmbeddedCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        SDK_PROPERTIES.forEach(System::setProperty);
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .configure(config -> ClusterConfig.of("payments", 2, 1, "ledger", config.nodes()))
                .start();
    }

    @AfterEach
    void stopProcesses() throws Exception {
        killFollowers();
        cluster.close();
        SDK_PROPERTIES.keySet().forEach(System::clearProperty);
    }

    @Test
    void archivesInADirectory() throws Exception {
        checkArchive(directory.resolve("backups").toString());
    }

    @Test
    @EnabledIfSystemProperty(named = "fencelog.s3Port", matches = "\\d+")
    void archivesInS3() throws Exception {
        String bucket = "follow-test-" + UUID.randomUUID();
        String location = "s3://" + bucket + "/payments --s3-path-style";
        assertThat(runOnline(1, "backup create --follow --to " + location)).contains("bucket does not exist");
        try (S3Client client = S3Client.builder().forcePathStyle(true).build()) {
            client.createBucket(request -> request.bucket(bucket));
        }
        assertThat(runCommand(1, "backup list " + location)).contains("holds no backup");

        checkArchive(location);
    }

    @Test
    void refusesWrongArgumentsWithTheCause() {
        assertThat(runOnline(2, "backup create --to gs://bucket/payments")).contains("s3://BUCKET/PREFIX");
        assertThat(runOnline(2, "backup create --to s3:/bucket")).contains("s3://BUCKET/PREFIX");
        assertThat(runOnline(2, "backup create --interval 1s --to " + directory))
                .contains("requires --follow");
        assertThat(runCommand(2, "backup prune --keep 5y " + directory)).contains("not a duration");
        assertThat(runCommand(1, "backup prune --keep 1d " + directory)).contains("holds no backup");
        assertThat(directory).isEmptyDirectory();
    }

    /** {@code location} may be followed by options. */
    private void checkArchive(String location) throws Exception {
        runOnline(0, "ledger deposit 1 100 --idempotency-key first");
        runOnline(0, "backup create --to " + location);
        BufferedReader output = startFollower(location);
        runOnline(0, "ledger deposit 1 20 --idempotency-key second");
        awaitLine(output, "with 2 records");
        runOnline(0, "trim --shard 1 --before 2 --yes");
        awaitLine(output, "with 0 records");

        assertThat(runCommand(0, "backup prune --keep 1d --records " + location))
                .contains("Pruned 0 backups and 0 records");
        assertThat(runCommand(0, "backup prune --keep 1ms " + location)).doesNotContain("Pruned 0 backups");
        assertThat(runCommand(0, "backup verify " + location)).contains("No damage");
        assertThat(runCommand(0, "backup verify --shard 1 --skip-old-records " + location))
                .contains("No damage");
        assertThat(runCommand(1, "backup verify --shard 2 " + location)).contains("shard=2 exceeds");
        assertThat(runCommand(0, "backup list --last 1 " + location).lines()).hasSize(2);
        assertThat(runCommand(1, "backup read --shard 1 --backup 1 " + location))
                .contains("were pruned");
        killFollowers();

        // A plain backup keeps the checkpoint of a follower.
        runOnline(0, "backup create --to " + location);
        runOnline(0, "ledger deposit 1 3 --idempotency-key third");
        runOnline(0, "trim --shard 1 --before 3 --yes");
        awaitLine(startFollower(location), "with 1 records");

        assertThat(runCommand(0, "backup read --shard 1 " + location).lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("first"),
                        line -> assertThat(line).contains("second"),
                        line -> assertThat(line).contains("third"));
        checkRestoreUnderAnotherName(location);
        checkDrill(location);
    }

    private void checkRestoreUnderAnotherName(String location) throws IOException {
        int port = ClusterSpec.reserveBasePort(0);
        NodeConfig node =
                NodeConfig.of(1, new Endpoints("127.0.0.1", port, port + 1, port + 2), directory.resolve("restored"));
        Path configFile = directory.resolve("restored.yaml");
        ConfigFile.save(ClusterConfig.of("restored", 2, 1, "ledger", List.of(node)), configFile);

        assertThat(runCommand(0, "restore --node 1 --config " + configFile + " --from " + location))
                .contains("with 1 records");
    }

    /** Loses the cluster with a payment that the archive lacks, and follows docs/backup.md. */
    private void checkDrill(String location) throws Exception {
        killFollowers();
        runOnline(0, "ledger transfer 1 2 50 --idempotency-key lost");
        cluster.crashNode(1);
        cluster.wipeNode(1);
        Path configFile = directory.resolve("cluster.yaml");
        ConfigFile.save(cluster.getConfig(), configFile);
        assertThat(runCommand(0, "restore --node 1 --config " + configFile + " --from " + location))
                .contains("with 1 records");
        cluster.startNode(1);
        cluster.awaitReady();
        Path payments = Files.write(
                directory.resolve("lost.jsonl"),
                List.of(
                        "{\"operation\": \"deposit\", \"idempotencyKey\": \"third\", \"account\": 1, \"amount\": 3}",
                        "{\"operation\": \"transfer\", \"idempotencyKey\": \"lost\", \"debitAccount\": 1, \"creditAccount\": 2, \"amount\": 50}"));

        assertThat(runOnline(0, "ledger replay " + payments)).contains("Replayed 2 of 2 lines");
        cluster.reconcileKeys();

        runOnline(0, "ledger transfer 1 2 50 --idempotency-key lost");
        assertThat(runOnline(0, "ledger audit")).contains("deposited=123 balances=123");
        assertThat(runOnline(0, "ledger balance 1").strip()).isEqualTo("73");
    }

    private BufferedReader startFollower(String location) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of("backup create --follow --interval 200ms --timeout 1m --servers %s --to %s"
                .formatted(cluster.getServers(), location)
                .split(" ", -1)));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID", KEY,
                        "AWS_SECRET_ACCESS_KEY", KEY,
                        "AWS_REGION", "us-east-1",
                        "AWS_ENDPOINT_URL", ENDPOINT,
                        "AWS_EC2_METADATA_DISABLED", "true"));
        Process process = builder.start();
        processes.add(process);
        return process.inputReader(StandardCharsets.UTF_8);
    }

    private void killFollowers() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    private static void awaitLine(BufferedReader output, String expectedText) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line = ""; !line.contains(expectedText); lines.add(line)) {
            line = output.readLine();
            assertThat(line).as("the line after %s", lines).isNotNull();
        }
    }

    private String runOnline(int expectedExitCode, String command) {
        return runCommand(expectedExitCode, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
