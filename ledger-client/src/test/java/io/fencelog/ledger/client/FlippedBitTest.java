package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.table.LongTable;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.ledger.LedgerOperation.Credit;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.MissingCredits;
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
    void onlyTheLeaderHaltsAndTheDisplacedCreditIsPosted() throws IOException {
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
            // The client gets the majority's result, but the leader has sent the credit of its own.
            assertThat(ledger.transfer(1, 5, 5000).join())
                    .isInstanceOfSatisfying(
                            LedgerOutcome.Refused.class,
                            refused -> assertThat(refused.reason()).isEqualTo(LedgerStatus.INSUFFICIENT_FUNDS));
            Polling.waitUntil(
                    TIMEOUT,
                    () -> "a halted replica",
                    () -> !findHaltedNodeIds(cluster).isEmpty());

            assertThatThrownBy(() -> ledger.transferAndCredit(1, 4, 30).join())
                    .hasCauseInstanceOf(CreditPendingException.class);
            admin.resumeMessages(1, 0).join();
            Polling.waitUntil(
                    TIMEOUT,
                    () -> "the dispute",
                    () -> client.describeMessages(0).join().get(1).skippedCount() == 1);
            AuditReport report = LedgerAudit.run(client).join();
            assertThat(report.missingCredits()).containsExactly(new MissingCredits(1, 0, 1, 1, true));
            assertThat(report.unpaidCredits()).containsExactly(new AuditReport.UnpaidCredit(1, 1, 4, 30));
            assertThat(LedgerAudit.postMissingCredit(client, new Credit(1, 1, 4, 30))
                            .join())
                    .isEqualTo(LedgerStatus.OK);
            ledger.transferAndCredit(1, 4, 2).join();
            assertThat(ledger.getBalance(4).join()).isEqualTo(32);
            assertThat(LedgerAudit.run(client).join().violations())
                    .containsExactly(
                            "the clearing accounts of shards 0 and 1 sum to -5000, but their unpaid transfers to 0");
            assertThat(findHaltedNodeIds(cluster)).containsExactly(leaderId);
        }
    }

    private static LongTable findBalances(EmbeddedCluster cluster, int nodeId) {
        FieldSupport fields = FieldSupport.extraction();
        Node node = fields.fieldValue("driver.node", Node.class, cluster.getService(nodeId));
        return fields.fieldValue(
                "balances",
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
