package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Node 3 survives alone, without the payments and the cancellation that the others acknowledged. */
class ClosedShardTest {
    private static final String DEPOSITS = "POST /v1/ledger/deposits/batch";
    private static final String DEPOSITS_BODY =
            "{'requests':[{'idempotencyKey':'a','account':1,'amount':60},{'idempotencyKey':'b','account':1,'amount':40}]}";
    private static final String TRANSFER = "POST /v1/ledger/transfers";
    private static final String TRANSFER_BODY = "{'debitAccount':1,'creditAccount':2,'amount':30,'waitForCredit':true}";
    private static final String RESOLVE = "POST /v1/ledger/resolve";
    private static final String RESOLVE_BODY = "{'account':1,'idempotencyKey':'cancelled'}";

    @Test
    void replaysOverHttpMakeEveryRetryADuplicate() throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(1).stateMachine("ledger").start()) {
            cluster.stopNode(3);
            sendRequests(JsonClient.of(cluster, 1), "");
            cluster.crashNode(1);
            cluster.crashNode(2);
            cluster.startNode(3);
            long generation = cluster.recoverUnsafely();
            JsonClient node = JsonClient.of(cluster, 3);

            node.call("GET /readyz").assertSuccess();
            JsonNode status = node.call("GET /v1/status").assertSuccess();
            assertThat(status.required("problems").toString()).contains("keys reconcile");
            assertThat(List.of(
                            node.sendOnce(DEPOSITS, DEPOSITS_BODY),
                            node.withKeys("paid").sendOnce(TRANSFER + "?replay=false", TRANSFER_BODY),
                            node.sendOnce(RESOLVE, RESOLVE_BODY)))
                    .allSatisfy(response ->
                            assertThat(response.join().body().toString()).contains("UNAVAILABLE", "keys reconcile"));
            node.call(RESOLVE + "?replay=yes", RESOLVE_BODY).assertError(400, "INVALID_REQUEST");
            node.call(RESOLVE + "?replay=true", "{'requestId':'engine:0:1:1'}").assertError(400, "INVALID_REQUEST");
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 0);

            sendRequests(node, "?replay=true");
            node.call("POST /v1/shards/0/keys/reconcile", "{'generation':%d,'lostNodes':[1,2]}".formatted(generation))
                    .assertSuccess();

            assertThat(node.withKeys("cancelled")
                            .call(TRANSFER, TRANSFER_BODY)
                            .assertSuccess()
                            .required("outcome")
                            .asString())
                    .isEqualTo("never");
            sendRequests(node, "");
            node.callUntil(
                    "GET /v1/status",
                    "",
                    response -> !response.body().toString().contains("keys reconcile"));
        }
    }

    /** Sends the deposits, the transfer and the cancellation, and requires that each has been applied once. */
    private static void sendRequests(JsonClient node, String query) throws InterruptedException {
        node.callUntil(
                DEPOSITS + query,
                DEPOSITS_BODY,
                response -> response.body().findValues("outcome").size() == 2);
        node.withKeys("paid").call(TRANSFER + query, TRANSFER_BODY).assertSuccess();
        node.call(RESOLVE + query, RESOLVE_BODY).assertSuccess();
        node.call("GET /v1/ledger/accounts/1").assertAccount(1, 70);
        node.call("GET /v1/ledger/accounts/2").assertAccount(2, 30);
    }
}
