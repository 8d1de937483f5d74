package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.server.config.ArchiveConfig;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose configuration has an {@code archive}. */
@Timeout(180)
class ArchivedReadsTest {
    private static final String CONFIG_START =
            "{clusterId: east, shards: 1, replicas: 1, stateMachine: log, nodes: [{id: 1, dataDirectory: data}], ";

    @TempDir
    Path directory;

    @Test
    void trimsOnlyArchivedRecordsAndStillServesThem(@TempDir Path restoredDirectory) throws Exception {
        ArchiveConfig archive = new ArchiveConfig(directory.toString(), List.of(), false);
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(3)
                .configure(config -> ClusterConfig.of("payments", 1, 3, "ledger", config.nodes())
                        .withArchive(archive))
                .start()) {
            String options = " --timeout 1m --servers " + cluster.getServers();
            runCommand(0, "ledger deposit 1 100 --idempotency-key first" + options);
            assertThat(runCommand(1, "trim --shard 0 --before 1 --yes --timeout 3s --servers " + cluster.getServers()))
                    .contains("trims only what is archived");
            runCommand(0, "backup create --keep-checkpoint --to " + directory + options);
            runCommand(0, "ledger deposit 1 20 --idempotency-key second" + options);

            assertThat(runCommand(0, "trim --shard 0 --before 2 --yes" + options))
                    .contains("trimOffset=1");

            assertThat(runCommand(0, "read --shard 0 --from 0" + options)).containsSubsequence("first", "second");
            assertThat(runCommand(0, "ledger statement 1" + options))
                    .containsSubsequence("balanceAfter=120", "second", "balanceAfter=100", "first", "no earlier entry");
            assertThat(runCommand(0, "ledger tail --cursor start --limit 2" + options))
                    .containsSubsequence("first", "second");
            assertThat(runCommand(1, "ledger tail --cursor start --consumer reports --limit 1" + options))
                    .contains("trimOffset=1", "omit --consumer");
            assertThat(runCommand(0, "consumer list" + options)).doesNotContain("reports");
            assertThat(runCommand(0, "ledger tail --consumer reports --limit 1" + options))
                    .contains("second");
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                URI uri = URI.create("http://127.0.0.1:%d/v1/shards/0/records?from=0"
                        .formatted(
                                cluster.getConfig().getNode(nodeId).advertised().httpPort()));
                assertThat(HttpClient.newHttpClient()
                                .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                                .body())
                        .contains("first");
            }

            Path config = Files.writeString(
                    restoredDirectory.resolve("cluster.yaml"),
                    CONFIG_START.replace("log,", "ledger,") + "archive: '" + directory + "/'}");
            assertThat(runCommand(0, "restore --node 1 --from " + directory + " --config " + config))
                    .contains("belongs to the original cluster");
        }
    }

    @Test
    void keepsItsLocationsThroughTheConfigurationFile() throws IOException {
        Path file = Files.writeString(
                directory.resolve("cluster.yaml"),
                CONFIG_START + "archive: backups, sourceArchives: ['s3://bucket/east'], s3PathStyle: true}");
        ArchiveConfig expected =
                new ArchiveConfig(directory.resolve("backups").toString(), List.of("s3://bucket/east"), true);

        ConfigFile.save(ConfigFile.load(file), file);

        assertThat(ConfigFile.load(file).archive()).isEqualTo(expected);
        Files.writeString(file, CONFIG_START + "sourceArchives: [backups]}");
        assertThatThrownBy(() -> ConfigFile.load(file)).hasMessageContaining("sourceArchives requires archive");
    }
}
