package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.Subscription;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each of two shards has two records. Only shard 1 was recovered, and has lost a later deposit. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartialRecoveryTest {
    private static final long INTACT_ACCOUNT = 4;
    private static final long RECOVERED_ACCOUNT = 1;

    private static EmbeddedCluster cluster;
    private static FencelogTransport transport;
    private static LedgerClient ledger;
    private static LedgerOutcome.Posted survivingDeposit;
    private static LedgerOutcome.Posted lostDeposit;
    private static long generation;

    @BeforeAll
    static void recoverOneShard(@TempDir File copy) throws Exception {
        cluster = EmbeddedCluster.builder()
                .nodes(2)
                .replicas(1)
                .shards(2)
                .stateMachine("ledger")
                .start();
        transport = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofMinutes(1))
                .connectTransport();
        ledger = new LedgerClient(transport.connectClient("engine").join());
        for (long account : List.of(INTACT_ACCOUNT, INTACT_ACCOUNT, RECOVERED_ACCOUNT)) {
            ledger.deposit(account, 1).join();
        }
        survivingDeposit =
                (LedgerOutcome.Posted) ledger.deposit(RECOVERED_ACCOUNT, 1).join();
        int nodeId = cluster.awaitLeader(1);
        File directory = cluster.getConfig().getNode(nodeId).dataDirectory().toFile();
        cluster.stopNode(nodeId);
        FileUtils.copyDirectory(directory, copy);
        cluster.startNode(nodeId);
        lostDeposit =
                (LedgerOutcome.Posted) ledger.deposit(RECOVERED_ACCOUNT, 1).join();
        cluster.stopNode(nodeId);
        cluster.wipeNode(nodeId);
        FileUtils.copyDirectory(copy, directory);
        cluster.startNode(nodeId);
        generation = cluster.confirmCopy();
        cluster.reconcileKeys();
        assertThat(transport.describe(0).join().generation()).isZero();
    }

    @AfterAll
    static void closeCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void tailWithTheNewGenerationFollowsBothShards() {
        assertThat(runCommand("tail --from 1 --limit 2 --generation " + generation))
                .isZero();
    }

    @Test
    void tailWithAnUnknownGenerationFails() {
        assertThat(runCommand("tail --from 1 --generation " + (generation + 1))).isNotZero();
    }

    @Test
    void subscriptionFailsWithAGenerationThatItsShardNeverHad() {
        try (FencelogTransport reader = FencelogClient.builder()
                .servers(cluster.getServers())
                .requestTimeout(Duration.ofMillis(500))
                .deadline(Duration.ofSeconds(2))
                .connectTransport()) {
            for (Subscription subscription : List.of(
                    reader.subscribe(0, 1, generation, page -> {}),
                    reader.subscribe(1, 1, generation + 1, page -> {}))) {
                assertThat(subscription.getCompletion())
                        .failsWithin(Duration.ofSeconds(20))
                        .withThrowableOfType(ExecutionException.class)
                        .withMessageContaining("INVALID_REQUEST: generation=");
            }
        }
    }

    @Test
    void postCreditOfADepositOutlivesItsSession() {
        FencelogClient client = transport.connectClient("closed").join();
        client.close();

        assertThat(new LedgerClient(client).postCredit(survivingDeposit)).succeedsWithin(Duration.ofSeconds(20));
    }

    @Test
    void postCreditFailsOnlyForTheLostDepositOfASession() {
        ledger.postCredit(survivingDeposit).join();

        assertThatThrownBy(ledger.postCredit(lostDeposit)::join).hasMessageContaining("HISTORY_LOST");
    }

    private static int runCommand(String command) {
        return Main.execute((command + " --timeout 1m --servers " + cluster.getServers()).split(" ", -1));
    }
}
