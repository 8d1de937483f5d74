package io.fencelog.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerAudit;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TransferEngineTest {
    private static final int PAYMENTS_PER_RUN = 40;
    private static final int KILL_COUNT = 8;
    private static final int PAYMENT_COUNT = (KILL_COUNT + 2) * PAYMENTS_PER_RUN;
    private static final int PAYER_COUNT = 10;
    private static final int FIRST_PAYEE = 1000;

    /** Each payment has its own payee, whose balance shows how often the payment was posted. */
    @Test
    void postsEveryPaymentOnceAcrossKillsAndConcurrentEngines(@TempDir Path directory) throws Exception {
        Path file = Files.write(
                directory.resolve("payments.csv"),
                IntStream.rangeClosed(1, PAYMENT_COUNT)
                        .mapToObj(id -> "payment-%d,%d,%d,%d".formatted(id, id % PAYER_COUNT, FIRST_PAYEE + id, id))
                        .toList());
        try (EmbeddedCluster cluster = startLedger(3, 3);
                FencelogTransport transport = cluster.connectTransport()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            for (int payer = 0; payer < PAYER_COUNT; payer++) {
                ledger.deposit("funding", payer, 1_000_000).join();
            }
            String[] arguments = {TransferEngine.class.getName(), cluster.getServers(), file.toString()};
            Random random = new Random(1);
            for (int kill = 1; kill <= KILL_COUNT; kill++) {
                try (JavaProcess engine = new JavaProcess(directory, arguments)) {
                    for (int line = 0; line < kill * PAYMENTS_PER_RUN; line++) {
                        engine.readLine();
                    }
                    LockSupport.parkNanos(random.nextInt(3_000_000));
                }
            }
            try (JavaProcess first = new JavaProcess(directory, arguments);
                    JavaProcess second = new JavaProcess(directory, arguments)) {
                assertThat(first.awaitSuccess()).hasSize(PAYMENT_COUNT).isEqualTo(second.awaitSuccess());
            }

            Polling.waitUntil(
                    Duration.ofMinutes(1),
                    () -> "all credits",
                    () -> LedgerAudit.run(transport).join().uncreditedCount() == 0);
            for (int id = 1; id <= PAYMENT_COUNT; id++) {
                assertThat(ledger.getBalance(FIRST_PAYEE + id).join()).isEqualTo(id);
            }
            assertThat(LedgerAudit.run(transport).join().violations()).isEmpty();
        }
    }

    @Test
    @Timeout(120)
    void continuesToTheLineThatReleasesAHeldCredit(@TempDir Path directory) throws Exception {
        Path file = Files.write(directory.resolve("payments.csv"), List.of("held,5,2,100", "release,2,5,100"));
        try (EmbeddedCluster cluster = startLedger(1, 2);
                FencelogTransport transport = cluster.connectTransport()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
            ledger.deposit("funding", 5, 100).join();
            ledger.deposit("funding", 2, Long.MAX_VALUE).join();
            try (JavaProcess engine =
                    new JavaProcess(directory, TransferEngine.class.getName(), cluster.getServers(), file.toString())) {
                engine.awaitSuccess();
            }
            assertThat(ledger.getBalance(5).join()).isEqualTo(100);
            assertThat(ledger.getBalance(2).join()).isEqualTo(Long.MAX_VALUE);
        }
    }

    /** Of two shards, accounts 2 and 5 are on different ones. */
    @Test
    void lineSpendsWhatThePreviousLinePaid(@TempDir Path directory) throws Exception {
        Path file = Files.write(
                directory.resolve("payments.csv"),
                IntStream.range(0, PAYMENT_COUNT)
                        .mapToObj(id -> "payment-" + id + (id % 2 == 0 ? ",5,2,100" : ",2,5,100"))
                        .toList());
        try (EmbeddedCluster cluster = startLedger(3, 2);
                FencelogTransport transport = cluster.connectTransport()) {
            new KeyedLedgerClient(transport).deposit("funding", 5, 100).join();
            try (JavaProcess engine =
                    new JavaProcess(directory, TransferEngine.class.getName(), cluster.getServers(), file.toString())) {
                assertThat(engine.awaitSuccess())
                        .filteredOn(line -> line.contains("Posted"))
                        .hasSize(PAYMENT_COUNT);
            }
        }
    }

    private static EmbeddedCluster startLedger(int nodeCount, int shardCount) throws IOException {
        return EmbeddedCluster.builder()
                .nodes(nodeCount)
                .shards(shardCount)
                .stateMachine("ledger")
                .start();
    }
}
