package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recovers a cluster in which node 3 lacks the second of two deposits. */
@Timeout(300)
class RecoveryCommandsTest {
    private static final int USAGE = 2;

    private EmbeddedCluster cluster;

    @BeforeEach
    void stopClusterWithLaggingNode() throws IOException {
        cluster = EmbeddedCluster.builder().stateMachine("ledger").start();
        cluster.stopNode(2);
        assertThat(runOnline("ledger deposit 1 100 --client-id engine")).isZero();
        cluster.startNode(2);
        cluster.awaitReady();
        cluster.stopNode(3);
        assertThat(runOnline("ledger deposit 1 20 --client-id engine")).isZero();
        // The entry of this fence tells node 2 that the deposit is committed, and its shutdown stores that.
        assertThat(runOnline("resolve --account 1 --idempotency-key unused")).isEqualTo(ExitCodes.NEVER);
        cluster.stopNode(2);
        cluster.crashNode(1);
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void comparesTheDirectoriesOfStoppedNodes(@TempDir File copy) throws IOException {
        File original = cluster.getConfig().getNode(2).dataDirectory().toFile();
        FileUtils.copyDirectory(original, copy);
        cluster.wipeNode(2);
        FileUtils.copyDirectory(copy, original);

        String command = "unsafe-recover --all-shards --lost 1 "
                + cluster.getConfig().getNode(3).dataDirectory();
        assertThat(runCommand(command + " --yes")).as("without node 2").isEqualTo(ExitCodes.FAILURE);
        command += " " + cluster.getConfig().getNode(2).dataDirectory();
        assertThat(runCommand(command)).as("without --yes").isEqualTo(USAGE);
        assertThat(runCommand(command + " --shard 0 --yes")).isEqualTo(USAGE);

        assertThat(runCommand(command + " --sole-voter --yes --json")).isZero();

        cluster.startNode(2);
        cluster.startNode(3);
        assertThat(runOnline("keys reconcile --lost 1 --yes")).isZero();
        assertThat(runOnline("ledger deposit 1 3 --client-id engine")).isZero();
        assertThat(readBalance(1)).isEqualTo(123);
    }

    @Test
    void recoversRunningNodeAndPaysLaterTransfers() throws IOException {
        cluster.startNode(3);
        assertThat(runOnline("unsafe-recover --shard 0,7 --lost 1,2 --yes")).isEqualTo(ExitCodes.FAILURE);
        assertThat(runOnline("confirm-copy --lost 1,2 --yes")).isEqualTo(ExitCodes.FAILURE);

        assertThat(runOnline("unsafe-recover --shard 0,1 --lost 1,2 --yes")).isZero();

        assertThat(runOnline("resolve engine:1:1:1")).isZero();
        assertThat(runOnline("keys reconcile --lost 1,2 --yes")).isZero();
        assertThat(runOnline("ledger transfer 1 4 30 --client-id engine")).isZero();
        assertThat(runOnline("resolve engine:1:2:1")).isEqualTo(ExitCodes.FAILURE);
        assertThat(runOnline("read --shard 1 --from 2 --generation 0")).isEqualTo(ExitCodes.FAILURE);
        assertThat(runOnline("read --shard 1 --from 0 --generation 0")).isZero();
        assertThat(readBalance(1)).isEqualTo(70);
        assertThat(readBalance(4)).isEqualTo(30);
    }

    private long readBalance(long account) {
        try (FencelogTransport transport =
                FencelogClient.builder().servers(cluster.getServers()).connectTransport()) {
            return LedgerClient.getBalance(transport, account).join();
        }
    }

    private int runOnline(String command) {
        return runCommand(command + " --timeout 1m --servers " + cluster.getServers());
    }

    private static int runCommand(String command) {
        return Main.execute(command.split(" ", -1));
    }
}
