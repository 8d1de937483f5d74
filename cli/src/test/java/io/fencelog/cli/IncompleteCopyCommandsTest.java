package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.util.Random;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recovers a cluster from copies that all lack the key runs. */
@Timeout(300)
class IncompleteCopyCommandsTest {
    private static final int NODE_COUNT = 3;

    @Test
    void unsafeRecoveryReturnsSoThatTheKeysCanBeAbandoned(@TempDir File directory) throws IOException {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(1).stateMachine("ledger").start()) {
            assertThat(runCommand(cluster, "config set snapshotIntervalBytes 65536"))
                    .isZero();
            String deposit = "ledger deposit 1 100 --idempotency-key wage";
            assertThat(runCommand(cluster, deposit)).isZero();
            for (int node = 1; node <= NODE_COUNT; node++) {
                while (FileUtils.listFiles(getDirectory(cluster, node), null, false).stream()
                        .noneMatch(file -> file.getName().startsWith("keys_0_"))) {
                    appendFiller(cluster);
                }
            }
            appendFiller(cluster);
            for (int node = 1; node <= NODE_COUNT; node++) {
                cluster.stopNode(node);
                File copy = new File(directory, "node-" + node);
                FileUtils.copyDirectory(
                        getDirectory(cluster, node),
                        copy,
                        file -> !file.getName().startsWith("keys_"));
                cluster.wipeNode(node);
                FileUtils.copyDirectory(copy, getDirectory(cluster, node));
            }
            for (int node = 1; node <= NODE_COUNT; node++) {
                cluster.startNode(node);
            }

            assertThat(runCommand(cluster, "unsafe-recover --all-shards --yes --wait 45s"))
                    .isZero();

            assertThat(runCommand(cluster, "keys reconcile --yes --shard 0 --abandon-before 1"))
                    .isZero();
            assertThat(runCommand(cluster, "config set acceptedKeyLossMillis 1"))
                    .isZero();
            assertThat(runCommand(cluster, "keys lookup --account 1 --idempotency-key wage"))
                    .isZero();
        }
    }

    private static void appendFiller(EmbeddedCluster cluster) {
        byte[] payload = new byte[40_000];
        new Random(1).nextBytes(payload);
        try (FencelogClient client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("filler")
                .connect()) {
            client.append(new byte[] {1}, payload).join();
        }
    }

    private static File getDirectory(EmbeddedCluster cluster, int node) {
        return cluster.getConfig().getNode(node).dataDirectory().toFile();
    }

    private static int runCommand(EmbeddedCluster cluster, String command) {
        return Main.execute((command + " --timeout 1m --servers " + cluster.getServers()).split(" ", -1));
    }
}
