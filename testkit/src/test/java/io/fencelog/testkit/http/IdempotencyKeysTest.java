package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RequestId;
import io.fencelog.ledger.Accounts;
import io.fencelog.protocol.KeyId;
import io.fencelog.testkit.EmbeddedCluster;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Of two shards, accounts 1 to 3 are on shard 1, and accounts 4 to 7 on shard 0. */
class IdempotencyKeysTest {
    private static final String DEPOSITS = "POST /v1/ledger/deposits";
    private static final String TRANSFERS = "POST /v1/ledger/transfers";

    private static EmbeddedCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = EmbeddedCluster.builder().shards(2).stateMachine("ledger").start();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void onePostIsASafeTransferThroughAnyNode() throws Exception {
        JsonClient node = JsonClient.of(cluster, 1);
        node.withKeys("funding").call(DEPOSITS, "{'account':1,'amount':100}").assertSuccess();
        String transfer = "{'debitAccount':1,'creditAccount':4,'amount':30,'waitForCredit':true}";
        String lookup = "GET /v1/ledger/accounts/1/postings/a%2Fb+%22c%20d";
        node.call(lookup).assertError(404, "NOT_FOUND");

        JsonNode first = node.withKeys("a/b+\"c d")
                .callUntil(
                        TRANSFERS,
                        transfer,
                        response -> response.body().path("credited").asBoolean(false))
                .body();
        List<JsonClient.JsonResponse> repetitions = List.of(
                JsonClient.of(cluster, 2).withKeys("\"a/b+\\\"c d\"").call(TRANSFERS, transfer),
                node.call(lookup),
                node.call("GET /v1/lookup?key=1&idempotencyKey=a/b%2B%22c+d"),
                node.call("POST /v1/ledger/resolve", "{'account':1,'idempotencyKey':'a/b+\\'c d'}"));

        assertThat(repetitions)
                .map(JsonClient.JsonResponse::assertSuccess)
                .allMatch(body -> body.get("offset").equals(first.get("offset"))
                        && body.get("duplicate").asBoolean());
        node.withKeys("funding").call(TRANSFERS, transfer).assertError(409, "PAYLOAD_MISMATCH");
        node.call("POST /v1/resolve", "{'key':'1','idempotencyKey':'late'}")
                .assertBody("{'outcome':'never','key':'1','operation':'append','idempotencyKey':'late'}");
        node.withKeys("late")
                .call(TRANSFERS, transfer)
                .assertBody("{'outcome':'never','account':1,'operation':'transfer','idempotencyKey':'late'}");
        node.call(DEPOSITS + "/batch", "{'requests':[{'idempotencyKey':'late','account':1,'amount':1}]}")
                .assertBody(
                        "{'responses':[{'status':200,'body':{'outcome':'never','account':1,'operation':'deposit','idempotencyKey':'late'}}]}");
        node.call("GET /v1/ledger/accounts/1").assertAccount(1, 70);
        node.call("GET /v1/ledger/accounts/4").assertAccount(4, 30);
    }

    @Test
    void everyKeyedCallTakesCreatedAtMillis() throws Exception {
        try (EmbeddedCluster own = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine("ledger")
                .start()) {
            JsonClient node = JsonClient.of(own, 1);
            String time = "createdAtMillis=" + System.currentTimeMillis();
            String field = "'" + time.replace("=", "':");
            node.call(node.addCondition("PUT /v1/config/requireKeyTime", "{'value':1}"), "{'value':1}")
                    .assertSuccess();
            node.callUntil("GET /v1/lookup?key=1&idempotencyKey=a", "", response -> response.status() == 400);

            node.withKeys("a").call(DEPOSITS, "{'account':1,'amount':5}").assertError(400, "INVALID_REQUEST");
            node.call("GET /v1/lookup?key=1&idempotencyKey=a&" + time).assertError(404, "NOT_FOUND");
            node.call("GET /v1/ledger/accounts/1/postings/a?" + time).assertError(404, "NOT_FOUND");
            node.withKeys("a")
                    .call(DEPOSITS, "{'account':1,'amount':5," + field + "}")
                    .assertSuccess();
            node.withKeys("a")
                    .call(DEPOSITS, "{'account':1,'amount':5,'createdAtMillis':1700000000000}")
                    .assertError(409, "PAYLOAD_MISMATCH");
            node.withKeys("b")
                    .call(DEPOSITS, "{'account':1,'amount':5,'createdAtMillis':1700000000}")
                    .assertError(400, "INVALID_REQUEST");
            node.call("POST /v1/resolve", "{'key':'1','idempotencyKey':'c'," + field + "}")
                    .assertSuccess();
            node.call("POST /v1/ledger/resolve", "{'account':1,'idempotencyKey':'d'," + field + "}")
                    .assertSuccess();
            node.withKeys("e")
                    .call("POST /v1/append", "{'key':'1','payload':''," + field + "}")
                    .assertSuccess();
            String voidFields = "{'account':1,'holdKey':'h'," + field;
            node.withKeys("f").call("POST /v1/ledger/voids", voidFields + "}").assertError(400, "INVALID_REQUEST");
            node.withKeys("f")
                    .call("POST /v1/ledger/voids", voidFields + "," + field.replace("created", "holdCreated") + "}")
                    .assertSuccess();

            JsonNode record =
                    node.call("GET /v1/shards/0/records").assertSuccess().at("/records/0");
            assertThat("createdAtMillis=" + record.get("createdAtMillis")).isEqualTo(time);
        }
    }

    @Test
    void keyInTheBodyEqualsKeyInTheHeader() throws Exception {
        JsonClient node = JsonClient.of(cluster, 1);
        String deposit = "{'idempotencyKey':'in-body','account':104,'amount':1}";

        node.call(DEPOSITS, deposit).assertSuccess();
        node.withKeys("in-body").call(DEPOSITS, "{'account':104,'amount':1}").assertSuccess();
        node.withKeys("other").call(DEPOSITS, deposit).assertError(400, "INVALID_REQUEST");

        node.call("GET /v1/ledger/accounts/104").assertAccount(104, 1);
    }

    @Test
    void uuidOrUlidIsOneKeyInEitherLetterCase() throws Exception {
        JsonClient node = JsonClient.of(cluster, 1);
        for (String key : List.of("017F22E2-79B0-7CC3-98C4-DC0C0C07398F", "01ARZ3NDEKTSV4RRFFQ69G5FAV", "\"A,B\"")) {
            for (String spelling : List.of(key, key.toLowerCase(Locale.ROOT))) {
                node.withKeys(spelling)
                        .call(DEPOSITS, "{'account':5,'amount':1}")
                        .assertSuccess();
            }
        }

        assertThat(node.call("GET /v1/shards/0/records").assertSuccess().findValuesAsString("idempotencyKey"))
                .containsExactly("017f22e2-79b0-7cc3-98c4-dc0c0c07398f", "01arz3ndektsv4rrffq69g5fav", "A,B", "a,b");
    }

    @Test
    void cancelledPaymentIsRefusedUnderAnotherRecordKey() throws Exception {
        JsonClient node = JsonClient.of(cluster, 1);
        RequestId id = KeyId.of(Accounts.getKey(1), "cancelled").toRequestId(1);
        node.call("POST /v1/resolve", "{'requestId':'%s'}".formatted(id)).assertBody("{'outcome':'never'}");

        assertThat(KeySpellingFixtureWriter.depositUnderWrongRecordKey(node.withKeys("cancelled"))
                        .assertError(400, "INVALID_REQUEST")
                        .toString())
                .contains("expected key=1");
    }

    @Test
    void answersNameTheirAccountAndOperation() throws Exception {
        JsonClient node = JsonClient.of(cluster, 1);
        JsonClient keyed = node.withKeys("bill");

        assertThat(List.of(
                        keyed.call(TRANSFERS, "{'debitAccount':2,'creditAccount':3,'amount':1}"),
                        keyed.call(DEPOSITS, "{'account':2,'amount':1}"),
                        node.call("GET /v1/ledger/accounts/9007199254740993/postings/bill"),
                        node.call("POST /v1/ledger/resolve", "{'account':3,'idempotencyKey':'bill'}")))
                .map(response -> response.status() + " " + response.body().get("account") + " "
                        + response.body().path("operation").asString(""))
                .containsExactly(
                        "200 2 transfer",
                        "409 2 deposit",
                        "404 \"9007199254740993\" outgoing_transfer_or_deposit",
                        "200 3 outgoing_transfer_or_deposit");
    }

    @Test
    void namesTheFaultOfAnInvalidKey() throws Exception {
        assertThat(fetchRefusal("", "")).contains("length=0");
        assertThat(fetchRefusal("", "\"\"")).contains("length=0");
        assertThat(fetchRefusal("", "k".repeat(256))).contains("limit of 255");
        assertThat(fetchRefusal("", "a\tb")).contains("U+0009");
        assertThat(fetchRefusal("", "\"open")).contains("not a quoted string");
        assertThat(fetchRefusal("", "k, k")).contains("unquoted comma");
        assertThat(fetchRefusal("", "\"k\", \"k\"")).contains("not a quoted string");
        assertThat(fetchRefusal("", "a", "b")).contains("occurrences");
        assertThat(fetchRefusal("'requestId':'a:1:1:1',", "k")).contains("both a requestId and an idempotency key");
        assertThat(JsonClient.of(cluster, 1)
                        .call("POST /v1/resolve", "{'key':'1','idempotencyKey':'\\u00e9'}")
                        .assertError(400, "INVALID_REQUEST")
                        .toString())
                .contains("U+00E9");
    }

    @Test
    void refusesAWriteUnderTheRequestIdOfAKey() throws Exception {
        assertThat(fetchRefusal("'requestId':'key:1:800000000000000001:1',"))
                .contains("send the header Idempotency-Key");
    }

    private static String fetchRefusal(String extraFields, String... keys) throws InterruptedException {
        return JsonClient.of(cluster, 1)
                .withKeys(keys)
                .call(DEPOSITS, "{" + extraFields + "'account':3,'amount':1}")
                .assertError(400, "INVALID_REQUEST")
                .get("message")
                .asString();
    }
}
