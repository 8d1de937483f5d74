package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One of two shards returns to a copy from before a paid transfer of 20. Account 1 is on shard 1, and account 4 on shard 0. */
@Timeout(120)
class LostCreditsTest {
    private static final long PAYER = 1;
    private static final long PAYEE = 4;

    private final EmbeddedCluster cluster;
    private final Path copyDirectory;

    LostCreditsTest(@TempDir Path copyDirectory) throws IOException {
        this.copyDirectory = copyDirectory;
        cluster = EmbeddedCluster.builder()
                .nodes(2)
                .replicas(1)
                .shards(2)
                .stateMachine("ledger")
                .start();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void paysLaterTransfersAndReportsTheOneThatItsSourceLost() throws Exception {
        loseTransfer(1);
        try (FencelogClient client = connectClient()) {
            assertThat(payAmount(client, 300)).isEqualTo(321);
            assertThat(LedgerAudit.run(client).join().violations())
                    .containsExactly("shard 0 paid 20 in 1 credits whose transfers shard 1 lost with its history");
        }
    }

    @Test
    void listsTheTrimmedCreditThatItsTargetLost() throws Exception {
        loseTransfer(0);
        try (FencelogClient client = connectClient()) {
            assertThat(payAmount(client, 300)).isEqualTo(301);
            AuditReport report = LedgerAudit.run(client).join();
            assertThat(report.missingCredits()).containsExactly(new MissingCredits(1, 0, 2, 2));
            assertThat(report.uncreditedCount()).isOne();
            assertThat(report.uncreditedAmount()).isEqualTo(20);

            assertThat(LedgerAudit.postMissingCredit(client, new LedgerOperation.Credit(1, 2, PAYEE, 20))
                            .join())
                    .isEqualTo(LedgerStatus.OK);
            assertThat(LedgerClient.getBalance(client, PAYEE).join()).isEqualTo(321);
            assertThat(LedgerAudit.run(client).join().violations()).isEmpty();
        }
    }

    @Test
    void reportsAMissingCreditThatWasPostedInAnotherCurrency() throws Exception {
        loseTransfer(0);
        try (FencelogClient client = connectClient()) {
            payAmount(client, 300);
            LedgerAudit.postMissingCredit(client, new LedgerOperation.Credit(1, 2, PAYEE, 20, "JPY"))
                    .join();

            assertThat(LedgerAudit.run(client).join().violations())
                    .containsExactly(
                            "no credit is in transit, but the clearing accounts of currency JPY sum to -20; expected 0");
        }
    }

    private void loseTransfer(int shard) throws IOException, InterruptedException {
        int nodeId = cluster.awaitLeader(shard);
        Path dataDirectory = cluster.getConfig().getNode(nodeId).dataDirectory();
        try (FencelogClient client = connectClient()) {
            new LedgerClient(client).deposit(PAYER, 1000).join();
            payAmount(client, 1);
            cluster.stopNode(nodeId);
            copyFiles(dataDirectory, copyDirectory);
            cluster.startNode(nodeId);
            cluster.awaitReady();
            assertThat(payAmount(client, 20)).isEqualTo(21);
            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    () -> "the trim",
                    () -> client.describeMessages(1).join().get(0).acknowledgedCount() == 2
                            && client.trim(1, 3).join().trimOffset() == 3);
        }
        cluster.stopNode(nodeId);
        cluster.wipeNode(nodeId);
        copyFiles(copyDirectory, Files.createDirectories(dataDirectory));
        cluster.startNode(nodeId);
        cluster.confirmCopy();
        cluster.reconcileKeys();
    }

    /** Returns the payee's balance afterwards. */
    private static long payAmount(FencelogClient client, long amount) {
        assertThat(new LedgerClient(client)
                        .transferAndCredit(PAYER, PAYEE, amount)
                        .join())
                .isInstanceOf(LedgerOutcome.Posted.class);
        return LedgerClient.getBalance(client, PAYEE).join();
    }

    private FencelogClient connectClient() {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("engine")
                .connect();
    }

    static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        try (Stream<Path> files = Files.list(sourceDirectory)) {
            for (Path file : files.toList()) {
                Files.copy(file, targetDirectory.resolve(file.getFileName()));
            }
        }
    }
}
