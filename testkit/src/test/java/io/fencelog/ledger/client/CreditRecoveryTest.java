package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.Accounts;
import io.fencelog.protocol.KeyId;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Credits in both directions between an intact shard and one that is recovered from a lagging replica. */
class CreditRecoveryTest {
    private static final long RECOVERED_ACCOUNT = findAccount(0);
    private static final long INTACT_ACCOUNT = findAccount(1);

    @Test
    void reissuedNumbersArePaidAndLostCreditsAreDeliveredAgain() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(6)
                .replicas(3)
                .shards(2)
                .stateMachine("ledger")
                .start()) {
            RequestId lostTransferId = loseTransfers(cluster);

            try (FencelogClient client = connectClient(cluster)) {
                LedgerClient ledger = new LedgerClient(client);
                waitUntil(
                        "the lost credit",
                        () -> ledger.getBalance(RECOVERED_ACCOUNT).join() == 1000 - 1 + 300);
                ledger.transferAndCredit(RECOVERED_ACCOUNT, INTACT_ACCOUNT, 4).join();

                assertThat(ledger.getBalance(INTACT_ACCOUNT).join()).isEqualTo(1000 + 1 + 2 * 20 - 300 + 4);
                assertThat(client.describeMessages(1).join().get(0).orphanedCount())
                        .isEqualTo(2);
                // The transfer above has taken pair number 2 again.
                for (RequestId sender : List.of(
                        lostTransferId,
                        KeyId.of(Accounts.getKey(RECOVERED_ACCOUNT), "lost").toRequestId(0))) {
                    assertThatThrownBy(client.awaitDelivery(sender, 1, 2)::join)
                            .cause()
                            .isInstanceOfSatisfying(
                                    FencelogException.class,
                                    exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.HISTORY_LOST));
                }
                assertThat(LedgerAudit.run(client).join().violations()).isNotEmpty();
            }
        }
    }

    /** Makes shard 0 lose two transfers of 20 that were credited, and an acknowledged credit of 300. */
    private static RequestId loseTransfers(EmbeddedCluster cluster) throws Exception {
        try (FencelogClient client = connectClient(cluster)) {
            List<Integer> nodeIds = client.getMetadata().getPlacement(0);
            assertThat(nodeIds).doesNotContainAnyElementsOf(client.getMetadata().getPlacement(1));
            LedgerClient ledger = new LedgerClient(client);
            ledger.deposit(RECOVERED_ACCOUNT, 1000).join();
            ledger.deposit(INTACT_ACCOUNT, 1000).join();
            ledger.transferAndCredit(RECOVERED_ACCOUNT, INTACT_ACCOUNT, 1).join();
            waitUntil(
                    "the replication",
                    () -> cluster.getService(nodeIds.get(2)).getStatus().node().replicas().stream()
                            .anyMatch(replica -> replica.shard() == 0 && replica.endOffset() == 2));
            cluster.stopNode(nodeIds.get(2));
            RequestId lostId = ledger.transferAndCredit(RECOVERED_ACCOUNT, INTACT_ACCOUNT, 20)
                    .join()
                    .requestId();
            ledger.transferAndCredit(RECOVERED_ACCOUNT, INTACT_ACCOUNT, 20).join();
            ledger.transferAndCredit(INTACT_ACCOUNT, RECOVERED_ACCOUNT, 300).join();
            waitUntil(
                    "the acknowledgement",
                    () -> client.describeMessages(1).join().get(0).acknowledgedCount() == 1);
            cluster.crashNode(nodeIds.get(0));
            cluster.crashNode(nodeIds.get(1));
            cluster.startNode(nodeIds.get(2));
            cluster.recoverUnsafely();
            cluster.reconcileKeys();
            return lostId;
        }
    }

    private static void waitUntil(String awaited, BooleanSupplier condition) {
        Polling.waitUntil(Duration.ofSeconds(30), () -> awaited, condition);
    }

    private static FencelogClient connectClient(EmbeddedCluster cluster) {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("engine")
                .connect();
    }

    private static long findAccount(int shard) {
        return LongStream.range(0, 100)
                .filter(account -> Accounts.getShard(account, 2) == shard)
                .findFirst()
                .orElseThrow();
    }
}
