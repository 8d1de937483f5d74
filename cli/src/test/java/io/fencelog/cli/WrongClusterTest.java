package io.fencelog.cli;

import static io.fencelog.cli.BackupCommandsTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.ConfigFile;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose options select another cluster than the one that they reach. */
@Timeout(300)
class WrongClusterTest {
    private static final String OTHER_INSTANCE = " --instance-id 0123456789abcdef";

    @TempDir
    Path directory;

    private EmbeddedCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .configure(config -> config.withFaultInjection(true))
                .start();
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void refusesLocalClusterWithAnotherInstanceId() throws IOException {
        ConfigFile.save(cluster.getConfig(), directory.resolve(LocalCluster.CONFIG_FILE));
        Files.createFile(directory.resolve("jvm.options"));

        for (String command : List.of("status", "unsafe-recover --all-shards --yes", "confirm-copy --yes", "bench")) {
            assertThat(runCommand(1, command + OTHER_INSTANCE + " --dir " + directory))
                    .contains("instanceId=0123456789abcdef");
        }
        runCommand(0, "unsafe-recover --all-shards --instance-id " + getInstanceId() + " --dir " + directory);
    }

    @Test
    void refusesDataDirectoryWithAnotherInstanceId() {
        String instanceId = getInstanceId();
        Path dataDirectory = cluster.getConfig().getNode(1).dataDirectory();
        cluster.stopNode(1);

        for (String command : List.of("unsafe-recover --all-shards", "confirm-copy", "confirm-copy --force")) {
            assertThat(runCommand(1, command + OTHER_INSTANCE + " --yes " + dataDirectory))
                    .contains("instanceId=0123456789abcdef");
            runCommand(0, command + " --instance-id " + instanceId + " --yes " + dataDirectory);
        }
    }

    @Test
    void refusesOriginalOnThePortsOfCopiedLocalCluster() throws IOException {
        ClusterConfig original = cluster.getConfig();
        NodeConfig copiedNode = NodeConfig.of(1, original.getNode(1).listen(), directory.resolve("data"));
        ConfigFile.save(original.withNodes(List.of(copiedNode)), directory.resolve(LocalCluster.CONFIG_FILE));
        Files.writeString(directory.resolve("jvm.options"), "-Xmx256m");

        try {
            for (String command : List.of("cluster up", "cluster start-node 1", "ledger deposit 1 5", "status")) {
                assertThat(runCommand(1, command + " --dir " + directory)).contains("another process");
            }
        } finally {
            LocalCluster.open(directory).stopAll();
        }
        assertThat(CommandRunner.captureOutput(0, "ledger balance 1 --servers " + cluster.getServers()))
                .isEqualToIgnoringNewLines("0");
    }

    private String getInstanceId() {
        return String.valueOf(
                ClusterIdentity.of(cluster.getService(1).getStatus().node().metadata())
                        .formatInstanceId());
    }
}
