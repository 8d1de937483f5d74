package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.AuditReport;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.ledger.client.PreparedPosting;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferEngineTest {
    private static final int PAYMENTS_PER_RUN = 40;
    private static final int PAYER_COUNT = 10;
    private static final int FIRST_PAYEE = 1000;
    private static final int KILL_COUNT = 8;
    private static final int PAYMENT_COUNT = KILL_COUNT * PAYMENTS_PER_RUN + 2;

    @TempDir
    Path directory;

    @Test
    void postsEveryPaymentOnceAcrossKillsAtRandomPoints() throws Exception {
        Path file = directory.resolve("payments.db");
        new PaymentStore(file).close();
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .shards(3)
                        .stateMachine("ledger")
                        .start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("test")
                        .connect();
                Connection database = DriverManager.getConnection("jdbc:sqlite:" + file)) {
            LedgerClient ledger = new LedgerClient(client);
            for (int payer = 0; payer < PAYER_COUNT; payer++) {
                ledger.deposit(payer, 1_000_000).join();
            }
            String[] arguments = {TransferEngine.class.getName(), cluster.getServers(), file.toString()};
            runWithKills(database, arguments);

            // The two states that a kill can leave, whichever the random kills have produced.
            PreparedPosting sent = insertPendingPayment(database, ledger, PAYMENT_COUNT - 1);
            sent.send().join();
            PreparedPosting delayed = insertPendingPayment(database, ledger, PAYMENT_COUNT);
            try (JavaProcess engine = new JavaProcess(directory, arguments)) {
                assertThat(engine.awaitSuccess())
                        .anyMatch(line -> line.endsWith("resolving " + sent.id()))
                        .anyMatch(line -> line.endsWith("resolving " + delayed.id()));
            }
            assertThat(delayed.send().join()).isInstanceOf(LedgerOutcome.Never.class);
            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    () -> "all credits",
                    () -> LedgerAudit.run(client).join().uncreditedCount() == 0);

            try (ResultSet rows =
                    database.createStatement().executeQuery("SELECT count(*) FROM payments WHERE state = 'POSTED'")) {
                assertThat(rows.getInt(1)).isEqualTo(PAYMENT_COUNT);
            }
            for (int id = 1; id <= PAYMENT_COUNT; id++) {
                assertThat(ledger.getBalance(FIRST_PAYEE + id).join()).isEqualTo(id);
            }
            AuditReport audit = LedgerAudit.run(client).join();
            assertThat(audit.violations()).isEmpty();
            assertThat(audit.uncreditedCount()).isZero();
        }
    }

    /** Each run has enough new payments for the lines that are read, however far its predecessor got. */
    private void runWithKills(Connection database, String... arguments) throws Exception {
        Random random = new Random(1);

        for (int kill = 0; kill < KILL_COUNT; kill++) {
            insertPayments(database, kill * PAYMENTS_PER_RUN + 1, PAYMENTS_PER_RUN);
            try (JavaProcess engine = new JavaProcess(directory, arguments)) {
                for (int lineCount = 1 + random.nextInt(60); lineCount > 0; lineCount--) {
                    engine.readLine();
                }
                LockSupport.parkNanos(random.nextInt(3_000_000));
            }
        }
    }

    private static PreparedPosting insertPendingPayment(Connection database, LedgerClient ledger, int id)
            throws SQLException {
        insertPayments(database, id, 1);
        PreparedPosting transfer = ledger.prepareTransfer(id % PAYER_COUNT, FIRST_PAYEE + id, id);
        Sql.executeUpdate(
                database,
                "UPDATE payments SET state = 'PENDING', request_id = ? WHERE id = ?",
                transfer.id().toString(),
                id);
        return transfer;
    }

    /** Each payment has its own payee, whose balance shows how often the payment was posted. */
    private static void insertPayments(Connection database, int firstId, int count) throws SQLException {
        database.setAutoCommit(false);
        for (int id = firstId; id < firstId + count; id++) {
            String sql = "INSERT INTO payments (id, debit_account, credit_account, amount) VALUES (?, ?, ?, ?)";
            Sql.executeUpdate(database, sql, id, id % PAYER_COUNT, FIRST_PAYEE + id, id);
        }
        database.setAutoCommit(true);
    }
}
