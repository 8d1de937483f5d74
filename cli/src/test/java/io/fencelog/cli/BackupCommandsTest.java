package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.backup.BackupOptions;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.recovery.OnlineBackup;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.FileBytes;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test gets a copy of a directory with two backups, each of which added one deposit to shard 1. */
@Timeout(300)
class BackupCommandsTest {
    @TempDir
    static Path original;

    private static EmbeddedCluster cluster;

    private Path backups;
    private Path dataDirectory;
    private Path configFile;

    @BeforeAll
    static void takeBackups() throws IOException {
        cluster = startCluster();
        for (int count = 0; count < 2; count++) {
            runCommand(0, "ledger deposit 1 100 --client-id engine --timeout 1m --servers " + cluster.getServers());
            assertThat(createBackup(0, cluster, original)).contains("copied 1 of 1 new records");
        }
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void copyBackups(@TempDir Path directory) throws IOException {
        backups = directory.resolve("backups");
        dataDirectory = directory.resolve("data");
        configFile = directory.resolve("cluster.yaml");
        FileUtils.copyDirectory(original.toFile(), backups.toFile());
        saveConfig(2);
    }

    @Test
    void writesFilesForTheOwnerOnly() throws IOException {
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as("%s", path)
                        .endsWith("------");
            }
        }
    }

    @Test
    void restoresEarlierBackupOnceAndRecordsThat() {
        assertThat(restoreNode(0, " --backup 1")).contains("backup 1", "1 records");
        assertThat(dataDirectory.resolve("audit.log")).content().contains("restore backup=1");
        assertThat(restoreNode(1, "")).contains("is not empty");
        runCommand(0, "inspect " + dataDirectory);
    }

    @ParameterizedTest
    @ValueSource(strings = {"instance_", "manifest_2_", "state_1_", "records_1_0_1_"})
    void refusesFlippedBitAndNamesTheFile(String prefix) throws IOException {
        Path file = findFile(prefix);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertRefused("is damaged: file=" + file.getFileName());
    }

    @Test
    void refusesTruncatedFileAlsoAsBaseOfNextBackup() throws IOException {
        Files.write(findFile("records_1_0_1_"), new byte[5]);
        assertRefused("it has 5 bytes");
        assertThat(createBackup(1, cluster, backups)).contains("it has 5 bytes");
        assertThat(runCommand(0, "consumer list --servers " + cluster.getServers()))
                .doesNotContain("fencelog-backup");
    }

    @Test
    void refusesMissingFiles() throws IOException {
        Files.delete(findFile("records_1_0_1_"));
        assertRefused("the file with the record at offset=0 is missing");
        assertThat(runCommand(1, "backup read --shard 1 " + backups)).contains("the files hold 1 records, expected 2");
        Files.delete(findFile("state_0_"));
        assertRefused("for shard=0 of backup=2, the snapshot at index=");
        Files.delete(findFile("manifest_1_"));
        Files.delete(findFile("manifest_2_"));
        assertRefused("it has no manifest");
        Files.delete(findFile("instance_"));
        assertRefused("holds no backup");
    }

    @Test
    void verifiesWithTheStateMachineClassOfTheCluster(@TempDir Path directory) throws IOException {
        try (EmbeddedCluster source = EmbeddedCluster.builder()
                .nodes(1)
                .stateMachine(LedgerStateMachine.class.getName())
                .start()) {
            createBackup(0, source, directory);
        }

        runCommand(0, "backup verify " + directory);
        assertThat(runCommand(1, "backup verify --state-machine-jar missing.jar " + directory))
                .contains("stateMachineJar=missing.jar");
    }

    @Test
    void reportsMissingManifests() throws IOException {
        Files.delete(findFile("manifest_1_"));

        assertThat(runCommand(1, "backup verify " + backups)).contains("lacks the manifests of backups 1 through 1");
        assertThat(createBackup(1, cluster, backups))
                .contains("Created backup 3", "lacks the manifests of backups 1 through 1");
    }

    @Test
    void reportsRecordsThatNoManifestCovers() throws IOException {
        Files.delete(findFile("manifest_2_"));
        Files.delete(findFile("completion_2_"));

        assertThat(runCommand(0, "backup verify " + backups)).contains("the manifest of backup=2 is missing");
    }

    @Test
    void refusesDirectoryWithoutItsNewestManifest() throws IOException {
        Files.delete(findFile("manifest_2_"));

        assertRefused("lacks the manifest of its latest backup=2");
        restoreNode(0, " --backup 1");
        assertThat(createBackup(1, cluster, backups))
                .contains("Created backup 3", "lacks the manifests of backups 2 through 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsRecordsThatWereTrimmedAfterBackupIntoCopiedDirectory(boolean keepCheckpoint, @TempDir Path copy)
            throws IOException {
        String option = keepCheckpoint ? " --keep-checkpoint" : "";
        String expectedRange = "lacks 2 records of shard=1, at offsets 1 through 2";
        FileUtils.cleanDirectory(backups.toFile());
        try (EmbeddedCluster source = startCluster()) {
            runOnline(0, source, "ledger deposit 1 100 --client-id engine");
            runOnline(0, source, "backup create --to " + backups + option);
            runOnline(0, source, "ledger deposit 1 20 --client-id engine");
            runOnline(0, source, "ledger deposit 1 3 --client-id engine");
            runOnline(0, source, "ledger deposit 1 4 --client-id engine");
            FileUtils.copyDirectory(backups.toFile(), copy.toFile());
            runOnline(0, source, "backup create --to " + copy + option);
            runOnline(0, source, "trim --shard 1 --before 4 --yes");

            assertThat(runOnline(1, source, "backup create --to " + backups + option))
                    .contains("Created backup 2", expectedRange);
        }
        assertThat(runCommand(1, "backup verify " + backups)).contains(expectedRange);
        restoreNode(0, "");
    }

    @Test
    void acceptsRecordsThatWereTrimmedBeforeTheFirstBackup(@TempDir Path directory) throws IOException {
        try (EmbeddedCluster source = startCluster()) {
            runOnline(0, source, "ledger deposit 1 100 --client-id engine");
            runOnline(0, source, "ledger deposit 1 20 --client-id engine");
            runOnline(0, source, "trim --shard 1 --before 2 --yes");

            assertThat(createBackup(0, source, directory)).contains("lacks 1 records of shard=1");
            createBackup(0, source, directory);
        }
    }

    @Test
    void storesCurrentSettingsDespiteStaleMetadataOfItsConnection(@TempDir Path directory) throws IOException {
        try (EmbeddedCluster source = startCluster();
                FencelogTransport transport =
                        FencelogClient.builder().servers(source.getServers()).connectTransport()) {
            ClusterMetadata staleMetadata = transport.getMetadata();
            runOnline(0, source, "config set retentionBytes 123456789");

            try (OnlineBackup backup =
                    new OnlineBackup(staleMetadata, transport::call, directory, BackupOptions.DEFAULT)) {
                assertThat(backup.awaitManifest().metadata().settings()).containsEntry("retentionBytes", 123456789L);
            }
        }
    }

    @Test
    void reportsDeletedFileOfTrimmedRecords() throws IOException {
        FileUtils.cleanDirectory(backups.toFile());
        try (EmbeddedCluster source = startCluster()) {
            for (int count = 0; count < 2; count++) {
                runOnline(0, source, "ledger deposit 1 100 --client-id engine");
                createBackup(0, source, backups);
            }
            runOnline(0, source, "trim --shard 1 --before 2 --yes");
            Files.delete(findFile("records_1_0_1_"));

            assertThat(createBackup(1, source, backups)).contains("lacks 1 records of shard=1, at offsets 0 through 0");
        }
    }

    @Test
    void refusesSnapshotWithWrongBalanceAndValidChecksums() throws IOException {
        long balance = 7_777_777;
        FileUtils.cleanDirectory(backups.toFile());
        try (EmbeddedCluster source = startCluster()) {
            runOnline(0, source, "ledger deposit 1 " + balance + " --client-id engine");
            createBackup(0, source, backups);
            runOnline(1, source, "ledger transfer 1 2 " + (balance + 1) + " --client-id engine");
            createBackup(0, source, backups);
        }
        Path snapshot = findFile("state_1_");
        byte[] bytes = Files.readAllBytes(snapshot);
        ByteBuffer page = LittleEndian.wrap(bytes)
                .slice(bytes.length - Disk.PAGE_BYTES, Disk.PAGE_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        int balanceIndex = IntStream.range(0, Disk.PAGE_BYTES - Long.BYTES)
                .filter(index -> page.getInt(index) == (int) balance)
                .max()
                .orElseThrow();
        page.putInt(balanceIndex, (int) balance + 1);
        // A page that ends with its own CRC32C contributes a constant to the CRC32C of the file.
        int checksumIndex = Disk.PAGE_BYTES - Integer.BYTES;
        page.putInt(checksumIndex, FileBytes.computeChecksum(page, 0, checksumIndex));
        Files.write(snapshot, bytes);

        assertRefused("stateMachine=ledger");
    }

    @Test
    void refusesOtherClusterWithTheSameName(@TempDir Path otherBackups) throws IOException {
        try (EmbeddedCluster other = startCluster()) {
            assertThat(createBackup(1, other, backups)).contains("belongs to another cluster");
            createBackup(0, other, otherBackups);
        }
        FileUtils.copyDirectory(otherBackups.toFile(), backups.toFile());
        assertRefused("mixes the files of several backup directories");
    }

    @Test
    void refusesWrongArgumentsWithTheCause() throws IOException {
        assertThat(createBackup(1, cluster, configFile.getParent())).contains("holds other files");
        assertThat(createBackup(1, cluster, cluster.getConfig().getNode(1).dataDirectory()))
                .contains("another backup or a node is using it");
        assertThat(runCommand(1, "backup list " + dataDirectory)).contains("no such file");
        assertThat(runCommand(1, "backup read --shard 2 " + backups)).contains("shard=2");
        assertThat(restoreNode(1, " --backup 3")).contains("has no manifest of backup=3");
        saveConfig(3);
        assertThat(restoreNode(1, "")).contains("shards=2", "shards=3");
    }

    private void assertRefused(String expectedCause) throws IOException {
        assertThat(runCommand(1, "backup verify " + backups)).contains(expectedCause);
        assertThat(restoreNode(1, "")).contains(expectedCause);
        assertThat(Files.createDirectories(dataDirectory)).isEmptyDirectory();
    }

    private Path findFile(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(backups)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void saveConfig(int shardCount) throws IOException {
        int port = ClusterSpec.reserveBasePort(0);
        NodeConfig node = NodeConfig.of(1, new Endpoints("127.0.0.1", port, port + 1, port + 2), dataDirectory);
        ConfigFile.save(
                ClusterConfig.of("restored", shardCount, 1, "ledger", List.of(node))
                        .withFaultInjection(true),
                configFile);
    }

    private String restoreNode(int expectedExitCode, String options) {
        return runCommand(expectedExitCode, "restore --node 1 --from " + backups + " --config " + configFile + options);
    }

    private static EmbeddedCluster startCluster() throws IOException {
        return EmbeddedCluster.builder()
                .nodes(1)
                .configure(config -> ClusterConfig.of("payments", 2, 1, "ledger", config.nodes()))
                .start();
    }

    private static String createBackup(int expectedExitCode, EmbeddedCluster source, Path directory) {
        return runOnline(expectedExitCode, source, "backup create --to " + directory);
    }

    private static String runOnline(int expectedExitCode, EmbeddedCluster source, String command) {
        return runCommand(expectedExitCode, command + " --timeout 1m --servers " + source.getServers());
    }

    /** Returns the standard output and error of {@code command}. */
    static String runCommand(int expectedExitCode, String command) {
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        System.setErr(System.out);
        try {
            assertThat(Main.execute(command.split(" ", -1)))
                    .as("%s: %s", command, output)
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
        return output.toString(StandardCharsets.UTF_8);
    }
}
