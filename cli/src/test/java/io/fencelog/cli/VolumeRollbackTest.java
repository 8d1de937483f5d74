package io.fencelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.raft.DiskTrust;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.storage.DirectoryInspector;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.UnsafeRecovery;
import io.fencelog.storage.disk.LocalDisk;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls real nodes back without local evidence. */
@Timeout(90)
class VolumeRollbackTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path temporaryDirectory;

    @Test
    void markedRollbackOfAllVolumesReportsLostHistory() throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(3).shards(1).start()) {
            List<Integer> nodeIds = List.of(1, 2, 3);
            List<Path> directories = cluster.getConfig().nodes().stream()
                    .map(NodeConfig::dataDirectory)
                    .toList();
            String markCommand = directories.stream()
                    .map(Path::toString)
                    .collect(Collectors.joining(" ", "confirm-copy --force ", ""));
            String online = " --timeout 1m --servers " + cluster.getServers();
            appendRecord(cluster, "first");
            nodeIds.forEach(cluster::stopNode);
            for (Path directory : directories) {
                FileUtils.copyDirectory(
                        directory.toFile(),
                        getImage(directories.indexOf(directory)).toFile());
            }
            for (int nodeId : nodeIds) {
                cluster.startNode(nodeId);
            }
            appendRecord(cluster, "second");
            assertThat(runCommand(markCommand + " --yes", 1)).contains("is locked by a running node");
            nodeIds.forEach(cluster::stopNode);
            for (Path directory : directories) {
                restoreVolume(getImage(directories.indexOf(directory)), directory);
            }

            assertThat(runCommand(markCommand, 2)).contains("add --yes");
            assertThat(runCommand("confirm-copy --force --yes", 2)).contains("requires the DATA_DIR");
            assertThat(runCommand("confirm-copy --force --yes " + temporaryDirectory, 1))
                    .contains("is not a data directory");
            runCommand(markCommand + " --yes", 0);
            for (int nodeId : nodeIds) {
                cluster.startNode(nodeId);
            }
            assertThat(runCommand("confirm-copy --yes" + online, 0)).contains("has started");

            assertThat(runCommand("resolve first:0:1:1" + online, 0)).contains("committed");
            assertThat(runCommand("resolve second:0:1:1" + online, 1)).contains("HISTORY_LOST");
        }
    }

    @Test
    void peerDetectsRollbackOfNodeWithHaltedReplica() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(3)
                .shards(2)
                .stateMachine("ledger")
                .start()) {
            Path directory = cluster.getConfig().getNode(3).dataDirectory();
            cluster.stopNode(3);
            try (UnsafeRecovery offline = UnsafeRecovery.open(new LocalDisk(directory))) {
                offline.getStorage().putNodeValue(NodeValue.OUTVOTED_SHARDS, new byte[] {1});
            }
            FileUtils.copyDirectory(directory.toFile(), getImage(0).toFile());
            cluster.startNode(3);
            long startMillis = System.currentTimeMillis();
            while (readObservedPosition(cluster, 3) < startMillis) {
                runCommand("ledger deposit 1 100 --client-id engine --timeout 1m --servers " + cluster.getServers(), 0);
            }
            waitUntilPageContains(cluster, 3, "/v1/status", "halted");
            List.of(3, 2).forEach(cluster::stopNode);
            restoreVolume(getImage(0), directory);

            cluster.startNode(3);

            waitUntilPageContains(cluster, 3, "/v1/status", "untrusted");
            cluster.stopNode(3);
            assertThat(DirectoryInspector.inspectDirectory(new LocalDisk(directory))
                            .shards())
                    .hasSize(3)
                    .allMatch(shard -> shard.trust() == DiskTrust.LOST);
        }
    }

    /** A record is lost to three faults: nodes 1 and 2 are down, and node 3 is rolled back. */
    @Test
    void returningNodesKeepTheLostRecordAndReportItUntilItsFileIsMoved() throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(5).replicas(5).shards(1).start()) {
            List.of(5, 4, 3).forEach(cluster::stopNode);
            Path directory = cluster.getConfig().getNode(3).dataDirectory();
            Path image = getImage(0);
            FileUtils.copyDirectory(directory.toFile(), image.toFile());
            cluster.startNode(3);
            appendRecord(cluster, "first");
            List.of(1, 2, 3).forEach(cluster::stopNode);
            restoreVolume(image, directory);
            for (int nodeId : List.of(3, 4, 5)) {
                cluster.startNode(nodeId);
            }
            appendRecord(cluster, "second");

            cluster.startNode(1);
            cluster.startNode(2);

            waitUntilPageContains(cluster, 1, "/metrics", "\nfencelog_lost_history_files 1");
            assertThat(fetchPage(cluster, 1, "/v1/status"))
                    .contains("\"healthy\":false", "shard 0 has lost committed history");
            Path holder = cluster.getConfig().getNode(1).dataDirectory();
            assertThat(runCommand("inspect " + holder, 1))
                    .contains("first:0:1:1", "payload=\"first\"")
                    .doesNotContain("second");
            Path file = findFile(holder, "lost-history_*");
            Path moved = Files.move(file, temporaryDirectory.resolve(file.getFileName()));
            assertThat(runCommand("inspect " + moved, 0)).contains("command=OPEN", "first:0:1:1");
            waitUntilPageContains(cluster, 1, "/v1/status", "\"healthy\":true");
        }
    }

    /** Restarts node 1, and returns the disk position of {@code nodeId} that it had stored, which is a wall-clock time. */
    private static long readObservedPosition(EmbeddedCluster cluster, int nodeId) throws IOException {
        cluster.stopNode(1);
        long position = 0;
        try (UnsafeRecovery offline =
                UnsafeRecovery.open(new LocalDisk(cluster.getConfig().getNode(1).dataDirectory()))) {
            ByteBuffer rows = LittleEndian.wrap(offline.getStorage().getNodeValue(NodeValue.DISK_POSITIONS));
            for (int index = Long.BYTES; index < rows.limit(); index += Integer.BYTES + Long.BYTES) {
                position = rows.getInt(index) == nodeId ? rows.getLong(index + Integer.BYTES) : position;
            }
        }
        cluster.startNode(1);
        return position;
    }

    private Path getImage(int index) {
        return temporaryDirectory.resolve("image-" + index);
    }

    /** A volume snapshot keeps the inode of the marker file. */
    private static void restoreVolume(Path image, Path directory) throws IOException {
        Files.move(findFile(directory, "marker*"), findFile(image, "marker*"), StandardCopyOption.REPLACE_EXISTING);
        FileUtils.deleteDirectory(directory.toFile());
        Files.move(image, directory);
    }

    private static void appendRecord(EmbeddedCluster cluster, String clientId) {
        try (FencelogClient client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId(clientId)
                .deadline(TIMEOUT)
                .connect()) {
            assertThat(client.append(new byte[] {1}, clientId.getBytes(UTF_8)).join())
                    .isInstanceOf(Committed.class);
        }
    }

    private static void waitUntilPageContains(EmbeddedCluster cluster, int nodeId, String path, String expected)
            throws Exception {
        while (!fetchPage(cluster, nodeId, path).contains(expected)) {
            Thread.sleep(50);
        }
    }

    private static String fetchPage(EmbeddedCluster cluster, int nodeId, String path) throws IOException {
        try (InputStream body = cluster.getHttpUri(nodeId).resolve(path).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    private static Path findFile(Path directory, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            return files.iterator().next();
        }
    }

    private static String runCommand(String command, int expectedExitCode) {
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, UTF_8));
        System.setErr(System.out);
        try {
            assertThat(Main.execute(command.split(" ", -1)))
                    .as("%s: %s", command, printed)
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
        return printed.toString(UTF_8);
    }
}
