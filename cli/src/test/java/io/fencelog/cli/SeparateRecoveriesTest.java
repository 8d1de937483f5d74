package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Shard 1 is recovered in one generation, and shard 0 in a later one. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SeparateRecoveriesTest {
    private static final long ACCOUNT_OF_SHARD_1 = 1;

    @Test
    void laterGenerationOfAnotherShardHidesNoLoss(@TempDir File copies) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(2)
                .replicas(1)
                .shards(2)
                .stateMachine("ledger")
                .start()) {
            postDeposits(cluster);
            long firstGeneration = recoverShard(cluster, 1, new File(copies, "first"));
            postDeposits(cluster);
            long secondGeneration = recoverShard(cluster, 0, new File(copies, "second"));

            // The record at offset 2 is not the one that a reader of generation 0 has processed.
            assertThat(runCommand(cluster, "tail --from 3 --limit 1 --generation " + secondGeneration))
                    .isEqualTo(CommandLine.ExitCode.USAGE);
            assertThat(runCommand(cluster, "tail --shard 1 --from 3 --limit 1 --generation " + firstGeneration))
                    .isZero();
            assertThat(runCommand(cluster, "tail --from 0 --limit 1 --generation " + secondGeneration))
                    .isZero();
        }
    }

    /** Restores the node of {@code shard} from a copy that precedes two deposits on shard 1, and returns the new generation. */
    private static long recoverShard(EmbeddedCluster cluster, int shard, File copy) throws Exception {
        int nodeId = cluster.awaitLeader(shard);
        File directory = cluster.getConfig().getNode(nodeId).dataDirectory().toFile();
        cluster.stopNode(nodeId);
        FileUtils.copyDirectory(directory, copy);
        cluster.startNode(nodeId);
        postDeposits(cluster);
        cluster.stopNode(nodeId);
        cluster.wipeNode(nodeId);
        FileUtils.copyDirectory(copy, directory);
        cluster.startNode(nodeId);
        long generation = cluster.confirmCopy();
        cluster.reconcileKeys();
        return generation;
    }

    private static void postDeposits(EmbeddedCluster cluster) {
        try (FencelogClient client = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofMinutes(1))
                .clientId("engine")
                .connect()) {
            LedgerClient ledger = new LedgerClient(client);
            ledger.deposit(ACCOUNT_OF_SHARD_1, 1).join();
            ledger.deposit(ACCOUNT_OF_SHARD_1, 1).join();
        }
    }

    private static int runCommand(EmbeddedCluster cluster, String command) {
        return Main.execute((command + " --timeout 1m --servers " + cluster.getServers()).split(" ", -1));
    }
}
