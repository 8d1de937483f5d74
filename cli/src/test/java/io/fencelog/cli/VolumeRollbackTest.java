package io.fencelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes lose a record to three faults: nodes 1 and 2 are down, and node 3 is rolled back without evidence. */
@Timeout(90)
class VolumeRollbackTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path temporaryDirectory;

    @Test
    void returningNodesKeepTheLostRecordAndReportItUntilItsFileIsMoved() throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().nodes(5).replicas(5).shards(1).start()) {
            List.of(5, 4, 3).forEach(cluster::stopNode);
            Path directory = cluster.getConfig().getNode(3).dataDirectory();
            Path image = temporaryDirectory.resolve("image");
            FileUtils.copyDirectory(directory.toFile(), image.toFile());
            cluster.startNode(3);
            appendRecord(cluster, "first");
            List.of(1, 2, 3).forEach(cluster::stopNode);
            // A volume snapshot keeps the inode of the marker file.
            Files.move(findFile(directory, "marker*"), findFile(image, "marker*"), StandardCopyOption.REPLACE_EXISTING);
            FileUtils.deleteDirectory(directory.toFile());
            Files.move(image, directory);
            for (int nodeId : List.of(3, 4, 5)) {
                cluster.startNode(nodeId);
            }
            appendRecord(cluster, "second");

            cluster.startNode(1);
            cluster.startNode(2);

            waitUntilPageContains(cluster, "/metrics", "\nfencelog_lost_history_files 1");
            assertThat(fetchPage(cluster, "/v1/status"))
                    .contains("\"healthy\":false", "shard 0 has lost committed history");
            Path holder = cluster.getConfig().getNode(1).dataDirectory();
            assertThat(runInspect(holder, 1))
                    .contains("first:0:1:1", "payload=\"first\"")
                    .doesNotContain("second");
            Path file = findFile(holder, "lost-history_*");
            Path moved = Files.move(file, temporaryDirectory.resolve(file.getFileName()));
            assertThat(runInspect(moved, 0)).contains("command=OPEN", "first:0:1:1");
            waitUntilPageContains(cluster, "/v1/status", "\"healthy\":true");
        }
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

    private static void waitUntilPageContains(EmbeddedCluster cluster, String path, String expected) throws Exception {
        while (!fetchPage(cluster, path).contains(expected)) {
            Thread.sleep(50);
        }
    }

    private static String fetchPage(EmbeddedCluster cluster, String path) throws IOException {
        try (InputStream body = cluster.getHttpUri(1).resolve(path).toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }

    private static Path findFile(Path directory, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            return files.iterator().next();
        }
    }

    private static String runInspect(Path path, int expectedExitCode) {
        PrintStream standardOutput = System.out;
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        System.setOut(new PrintStream(printed, true, UTF_8));
        try {
            assertThat(Main.execute("inspect", path.toString())).isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
        }
        return printed.toString(UTF_8);
    }
}
