package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.AuditRules;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.testkit.EmbeddedCluster;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Upgrades the directory that {@code src/test/fixtures/write-uncredited-transfers} wrote with release 0.3.0. */
class CreditUpgradeTest {
    @Test
    void paysRetainedTransfersOnceAndAcceptsTheTrimmedOnes() throws Exception {
        try (EmbeddedCluster cluster = ReleasedDirectoryTest.startOnFixture("uncredited-transfers-0.3.0.zip")) {
            cluster.reconcileKeys();
            JsonClient node = JsonClient.of(cluster, 1);
            node.awaitBalance(4, 4001);
            node.awaitBalance(5, 50_000);
            node.awaitBalance(1, 1_000_000 - 54_321 + 7);
            node.awaitBalance(2, Long.MAX_VALUE - 7);

            assertThat(fetchTotals(node, 0).missingRanges()).containsExactly(new MissingCredits(1, 0, 2, 3));
            assertThat(postMissingCredit(node, 2, 4, 20)).isEqualTo("ok");
            cluster.restartNode(1);
            assertThat(postMissingCredit(node, 2, 4, 20)).isEqualTo("already_credited");
            for (long[] credit : new long[][] {{1, 1}, {4, 4000}}) {
                assertThat(postMissingCredit(node, credit[0], 4, credit[1])).isEqualTo("already_credited");
                assertThat(postMissingCredit(node, credit[0], 4, 20)).isEqualTo("malformed");
            }
            assertThat(postMissingCredit(node, 6, 4, 20)).isEqualTo("credit_out_of_order");

            long epoch = node.call("POST /v1/sessions", "{'clientId':'b','nonce':'first'}")
                    .assertSuccess()
                    .get("epoch")
                    .asLong();
            JsonNode verdict = node.call(
                            "POST /v1/ledger/transfers",
                            "{'requestId':'b:1:%d:1','debitAccount':2,'creditAccount':4,'amount':600000}"
                                    .formatted(epoch))
                    .assertSuccess();
            assertThat(verdict.get("pairNumber").asLong()).isEqualTo(6);
            node.awaitBalance(4, 604_021);
            node.awaitBalance(2, Long.MAX_VALUE - 7 - 600_000 + 8);
            assertThat(postMissingCredit(node, 3, 5, 300)).isEqualTo("ok");
            node.awaitBalance(5, 50_300);

            List<CreditTotals> totals = List.of(fetchTotals(node, 0), fetchTotals(node, 1));
            assertThat(AuditRules.findViolations(
                            totals, totals.stream().map(CreditTotals::ledger).toList()))
                    .isEmpty();
        }
    }

    private static String postMissingCredit(JsonClient node, long pairNumber, long account, long amount)
            throws InterruptedException {
        String body =
                "{'sourceShard':1,'pairNumber':%d,'account':%d,'amount':%d}".formatted(pairNumber, account, amount);
        return node.call("POST /v1/ledger/missing-credits", body)
                .assertSuccess()
                .get("result")
                .asString();
    }

    private static CreditTotals fetchTotals(JsonClient node, int shard) throws InterruptedException {
        String body = "{'query':'%s'}".formatted(Base64.getEncoder().encodeToString(LedgerQuery.encodeCreditTotals()));
        return CreditTotals.decode(node.call("POST /v1/shards/" + shard + "/query", body)
                .assertSuccess()
                .get("result")
                .binaryValue());
    }
}
