package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.ledger.LedgerQuery;
import io.fencelog.testkit.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HttpLedgerTest {
    /** Of two shards, account 1 is on shard 1 and account 4 on shard 0. */
    @Test
    void movesMoneyAcrossShardsOnce() throws Exception {
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(2).stateMachine("ledger").start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");
            String transfer = "{'requestId':'a:1:1:%d','debitAccount':1,'creditAccount':4,'amount':70}";

            String posted = "{'outcome':'committed','shard':1,'offset':1,'result':'ok','pairNumber':1,'duplicate':%s}";

            assertThat(fetchResult(
                            node, "POST /v1/ledger/deposits", "{'requestId':'a:1:1:1','account':1,'amount':100}"))
                    .isEqualTo("ok");
            node.call("POST /v1/ledger/transfers", transfer.formatted(2)).assertBody(posted.formatted(false));
            node.call("POST /v1/ledger/resolve", "{'requestId':'a:1:1:2'}").assertBody(posted.formatted(true));
            assertThat(fetchResult(node, "POST /v1/ledger/transfers", transfer.formatted(3)))
                    .isEqualTo("insufficient_funds");
            String waiting = transfer.replace("}", ",'waitForCredit':true}");
            node.callUntil(
                            "POST /v1/ledger/transfers",
                            waiting.formatted(2),
                            response -> response.body().path("credited").asBoolean(false))
                    .assertBody(posted.formatted("true,'credited':true"));
            node.call("POST /v1/ledger/transfers", waiting.formatted(3))
                    .assertBody(
                            "{'outcome':'committed','shard':1,'offset':2,'result':'insufficient_funds','credited':false,'duplicate':true}");
            node.call("POST /v1/ledger/credits", "{}").assertError(404, "NOT_FOUND");

            JsonClient otherNode = JsonClient.of(cluster, 2);
            otherNode
                    .call("GET /v1/ledger/accounts/1?settle=a:1:1:2")
                    .assertBody(
                            "{'account':1,'balance':30,'held':0,'available':30,'overdraftLimit':0,'frozen':false,'outcome':'committed'}");
            otherNode.call("GET /v1/ledger/accounts/4").assertAccount(4, 70);
            String query = "{'query':'%s'}".formatted(Base64.getEncoder().encodeToString(LedgerQuery.encodeBalance(4)));
            assertThat(LedgerQuery.decodeBalance(
                            Base64.getDecoder().decode(fetchResult(otherNode, "POST /v1/shards/0/query", query))))
                    .isEqualTo(70);
            otherNode.call("POST /v1/shards/0/query", "{'query':''}").assertError(400, "INVALID_REQUEST");
        }
    }

    @Test
    void keepsTheVerdictWhenTheWaitForTheCreditTimesOut() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(2)
                .replicas(1)
                .shards(2)
                .stateMachine("ledger")
                .start()) {
            JsonClient node = JsonClient.of(cluster, cluster.awaitLeader(1));
            node.openFirstSession("a");
            fetchResult(node, "POST /v1/ledger/deposits", "{'requestId':'a:1:1:1','account':1,'amount':100}");
            int payeeNodeId = cluster.crashLeader(0);
            String transfer =
                    "{'requestId':'a:1:1:2','debitAccount':1,'creditAccount':4,'amount':70,'waitForCredit':true}";

            node.call("POST /v1/ledger/transfers", transfer)
                    .assertBody(
                            "{'outcome':'committed','shard':1,'offset':1,'result':'ok','pairNumber':1,'credited':false,'duplicate':false}");

            cluster.startNode(payeeNodeId);
            node.callUntil(
                    "POST /v1/ledger/transfers",
                    transfer,
                    response -> response.body().path("credited").asBoolean(false));
            node.call("GET /v1/ledger/accounts/4").assertAccount(4, 70);
        }
    }

    @Test
    void answersTheFirstCallsInTheManual() throws Exception {
        List<MatchResult> examples = Pattern.compile("\\$ curl -s localhost:7411(\\S+)(?: -d '(.*)')?\\R(.*)")
                .matcher(Files.readString(Path.of("../docs/http-api.md")))
                .results()
                .toList();
        assertThat(examples).isNotEmpty();
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(40).stateMachine("ledger").start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            for (MatchResult example : examples) {
                String body = Objects.requireNonNullElse(example.group(2), "");
                node.call((body.isEmpty() ? "GET " : "POST ") + example.group(1), body)
                        .assertBody(example.group(3));
            }
        }
    }

    private static String fetchResult(JsonClient node, String methodAndPath, String body) throws InterruptedException {
        return node.call(methodAndPath, body).assertSuccess().get("result").asString();
    }

    @Test
    void answersEachRequestOfABatchAsIfItCameAlone() throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(2)
                .stateMachine("ledger")
                .start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");
            String path = "POST /v1/ledger/deposits/batch";
            String deposit = "{'requestId':'a:1:1:%d','account':1,'amount':1}";
            assertThat(node.call(path, createBatch(deposit, 1, 1001))
                            .assertError(400, "INVALID_REQUEST")
                            .toString())
                    .contains("requests length=1001 exceeds the limit of 1000");
            for (String invalidElement : List.of("7", "{'acount':1}")) {
                node.call(path, "{'requests':[%s,%s]}".formatted(deposit.formatted(1), invalidElement))
                        .assertError(400, "INVALID_REQUEST");
            }
            node.call(path, "{'requests':{}}").assertError(400, "INVALID_REQUEST");
            node.call("POST /v1/append/batch", "{'requests':[]}").assertBody("{'responses':[]}");
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 0);

            Predicate<JsonClient.JsonResponse> isFinal =
                    response -> !response.body().findValuesAsString("status").contains("503");
            node.callUntil(path, createBatch(deposit, 1, 1000), isFinal).assertSuccess();
            String transfers = createBatch(
                    "{'requestId':'a:1:1:%d','debitAccount':1,'creditAccount':4,'amount':1,'memo':'','waitForCredit':false}",
                    1001, 2000);
            assertThat(node.callUntil("POST /v1/ledger/transfers/batch", transfers, isFinal)
                            .assertSuccess()
                            .findValuesAsString("result"))
                    .hasSize(1000)
                    .containsOnly("ok");
            node.awaitBalance(4, 1000);

            JsonNode mixed = node.callUntil(
                            path,
                            "{'requests':[%s,%s,{}]}"
                                    .formatted(
                                            deposit.formatted(2),
                                            deposit.formatted(3).replace("1}", "2}")),
                            isFinal)
                    .assertSuccess();
            assertThat(mixed.findValuesAsString("status")).containsExactly("200", "409", "400");
            assertThat(mixed.at("/responses/0/body/offset").asLong()).isEqualTo(1);
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 0);
        }
    }

    private static String createBatch(String template, int firstSequence, int lastSequence) {
        return IntStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(template::formatted)
                .collect(Collectors.joining(",", "{'requests':[", "]}"));
    }
}
