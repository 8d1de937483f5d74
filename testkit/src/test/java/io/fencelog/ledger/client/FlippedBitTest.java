package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.table.LongTable;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.node.Node;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A wrong balance in the heap of a real leader. Account 1 is on shard 1, and accounts 4 and 5 on shard 0. */
@Timeout(180)
class FlippedBitTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void onlyTheLeaderHaltsAndItsWrongCreditIsNotPaid() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .shards(2)
                        .stateMachine("ledger")
                        .start();
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("engine")
                        .connect()) {
            LedgerClient ledger = new LedgerClient(client);
            ClusterAdmin admin = new ClusterAdmin(client);
            admin.setSetting("leaderBalancing", 0).join();
            ledger.deposit(1, 100).join();
            int leaderId = cluster.awaitLeader(1);

            findBalances(cluster, leaderId).put(1, 100 ^ (1L << 40));
            assertThat(ledger.transfer(1, 5, 5000).join())
                    .isInstanceOfSatisfying(
                            LedgerOutcome.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS));
            Polling.waitUntil(
                    TIMEOUT,
                    () -> "a halted replica",
                    () -> !findHaltedNodeIds(cluster).isEmpty());

            ledger.transferAndCredit(1, 4, 30).join();
            ledger.transferAndCredit(1, 4, 2).join();
            assertThat(ledger.getBalance(4).join()).isEqualTo(32);
            assertThat(ledger.getBalance(5).join()).isZero();
            AuditReport report = LedgerAudit.run(client).join();
            assertThat(report.missingCredits()).isEmpty();
            assertThat(report.violations()).isEmpty();
            assertThat(findHaltedNodeIds(cluster)).containsExactly(leaderId);
        }
    }

    private static LongTable findBalances(EmbeddedCluster cluster, int nodeId) {
        FieldSupport fields = FieldSupport.extraction();
        Node node = fields.fieldValue("driver.node", Node.class, cluster.getService(nodeId));
        return fields.fieldValue(
                "state.books.unnamed.balances.table",
                LongTable.class,
                node.getReplicas().stream()
                        .filter(replica -> replica.getShard() == 1)
                        .findFirst()
                        .orElseThrow()
                        .getMachine());
    }

    private static List<Integer> findHaltedNodeIds(EmbeddedCluster cluster) {
        return Stream.of(1, 2, 3)
                .filter(nodeId -> cluster.getService(nodeId).getStatus().node().replicas().stream()
                        .anyMatch(replica -> String.valueOf(replica.problem()).contains("halted")))
                .toList();
    }
}
