package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.ExitCode;

@Timeout(300)
class ShardOpeningTest {
    /** The key has the time 2022-02-22T19:22:22Z, and account 4 is on shard 0. */
    private static final String DEPOSIT = "ledger deposit 4 1 --idempotency-key 017f22e2-79b0-7cc3-98c4-dc0c0c07398f";

    private static final String OPENING = "keys reconcile --yes --new-keys-since 2022-01-01T00:00:00Z";

    @Test
    void timeForNewKeysSkipsAShardOfAnotherRecovery(@TempDir Path directory) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(2)
                .shards(2)
                .replicas(1)
                .stateMachine("ledger")
                .start()) {
            recoverShard(cluster, 0, directory);
            cluster.reconcileKeys();
            recoverShard(cluster, 1, directory);

            assertThat(runCommand(cluster, ExitCodes.SUCCESS, OPENING)).contains("new on shards [1]", "Shards [0]");

            runCommand(cluster, ExitCodes.FAILURE, DEPOSIT);
            runCommand(cluster, ExitCode.USAGE, OPENING);
            runCommand(cluster, ExitCodes.SUCCESS, OPENING + " --shard 0");
            runCommand(cluster, ExitCodes.SUCCESS, DEPOSIT);
            assertThat(runCommand(cluster, ExitCodes.SUCCESS, "keys reconcile --yes"))
                    .doesNotContain("before the recovery")
                    .contains("Shards [0, 1]");
        }
    }

    private static void recoverShard(EmbeddedCluster cluster, int shard, Path directory)
            throws IOException, InterruptedException {
        ClusterMetadata metadata = cluster.getService(1).getStatus().node().metadata();
        int nodeId = metadata.getPlacement(shard).get(0);
        Path dataDirectory = cluster.getConfig().getNode(nodeId).dataDirectory();
        Path copy = Files.createDirectory(directory.resolve("copy-" + shard));
        cluster.stopNode(nodeId);
        PathUtils.copyDirectory(dataDirectory, copy);
        cluster.wipeNode(nodeId);
        PathUtils.copyDirectory(copy, Files.createDirectories(dataDirectory));
        cluster.startNode(nodeId);
        cluster.confirmCopy();
    }

    private static String runCommand(EmbeddedCluster cluster, int expectedExitCode, String command) {
        return CommandRunner.captureOutput(
                expectedExitCode, command + " --timeout 1m --servers " + cluster.getServers());
    }
}
