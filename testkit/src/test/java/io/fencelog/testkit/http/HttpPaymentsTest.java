package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Of two shards, the accounts 1 to 3 are on shard 1, and 4 to 7 on shard 0. Each test has its own currency and keys. */
class HttpPaymentsTest {
    private static EmbeddedCluster cluster;
    private static JsonClient node;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().shards(2).stateMachine("ledger").start();
        node = JsonClient.of(cluster, 1);
    }

    @AfterAll
    static void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void paysAllLegsOrNoneAndAuditsTheirCurrency() throws InterruptedException {
        String payment = "{'debitAccount':1,'currency':'EUR','waitForCredit':true,"
                + "'legs':[{'creditAccount':4,'amount':%d},{'creditAccount':2,'amount':30}]}";
        postResult("deposits", "eur-1", "{'account':1,'amount':1000,'currency':'EUR'}");

        assertThat(postResult("transfers", "eur-2", payment.formatted(990))).isEqualTo("insufficient_funds");
        JsonNode posted = node.withKeys("eur-3")
                .callUntil(
                        "POST /v1/ledger/transfers",
                        payment.formatted(900),
                        response -> response.body().path("credited").asBoolean(false))
                .body();
        assertThat(postResult("withdrawals", "eur-4", "{'account':4,'amount':100,'currency':'EUR'}"))
                .isEqualTo("ok");

        assertThat(posted.required("pairNumbers").toString()).matches("\\[[1-9][0-9]*,0]");
        node.withKeys("eur-3")
                .call("POST /v1/ledger/transfers", payment.formatted(901))
                .assertError(409, "PAYLOAD_MISMATCH");
        node.call("GET /v1/ledger/accounts/4?currency=EUR")
                .assertBody(
                        "{'account':4,'currency':'EUR','balance':800,'held':0,'available':800,'overdraftLimit':0,'frozen':false}");
        JsonNode audit = node.call("GET /v1/ledger/audit").assertSuccess();
        assertThat(audit.required("violations").values()).isEmpty();
        assertThat(audit.required("currencies").toString())
                .contains(
                        "{'currency':'EUR','accountCount':3,'depositedAmount':900,'balanceSum':900,'uncreditedAmount':0}"
                                .replace('\'', '"'));
    }

    @Test
    void statementAndFeedShowAPaymentUnderItsKey() throws InterruptedException {
        String cursor = node.call("GET /v1/ledger/events?cursor=end")
                .assertSuccess()
                .required("nextCursor")
                .asString();
        postResult("deposits", "sek-1", "{'account':1,'amount':'9007199254740993','currency':'SEK'}");
        postResult("transfers", "sek-2", "{'debitAccount':1,'creditAccount':7,'amount':3,'currency':'SEK'}");

        JsonNode page = node.callUntil(
                        "GET /v1/ledger/events?waitMillis=1000&cursor=" + cursor,
                        "",
                        response -> response.body().path("events").toString().matches(".*credit\".*SEK.*"))
                .body();
        JsonNode newest = node.call("GET /v1/ledger/accounts/1/entries?currency=SEK&limit=1")
                .assertSuccess();
        JsonNode oldest = node.call(
                        "GET /v1/ledger/accounts/1/entries?currency=SEK&before=" + newest.required("nextBefore"))
                .assertSuccess();

        assertThat(page.required("events").values())
                .filteredOn(event -> event.path("currency").asString().equals("SEK"))
                .map(event -> event.required("operation").asString() + " "
                        + event.required("idempotencyKey").asString())
                .containsExactlyInAnyOrder("deposit sek-1", "transfer sek-2", "credit sek-2");
        assertThat(newest.required("entries").toString().replace('"', '\''))
                .contains(
                        "'operation':'transfer','amount':-3,'balanceAfter':9007199254740990,'creditAccount':7,'idempotencyKey':'sek-2'");
        assertThat(oldest.at("/entries/0/balanceAfter").toString()).isEqualTo("\"9007199254740993\"");
        assertThat(oldest.propertyNames()).containsExactly("account", "currency", "entries");
        for (String path : List.of(
                "events?cursor=x", "events?limit=0", "accounts/1/entries?currency=e", "accounts/1/entries?before=-1")) {
            node.call("GET /v1/ledger/" + path).assertError(400, "INVALID_REQUEST");
        }
    }

    @Test
    void settingsAllowAnOverdraftAndFreezeTheAccount() throws InterruptedException {
        String withdrawal = "{'account':3,'amount':40,'currency':'USD'}";
        postResult("account-settings", "usd-1", "{'account':3,'overdraftLimit':100,'currency':'USD'}");
        assertThat(postResult("withdrawals", "usd-2", withdrawal)).isEqualTo("ok");
        postResult("account-settings", "usd-3", "{'account':3,'frozen':true}");

        assertThat(postResult("withdrawals", "usd-4", withdrawal)).isEqualTo("account_frozen");
        node.call("GET /v1/ledger/accounts/3?currency=USD")
                .assertBody(
                        "{'account':3,'currency':'USD','balance':-40,'held':0,'available':60,'overdraftLimit':100,'frozen':true}");
    }

    @Test
    void holdEndsOnceByACaptureAVoidOrItsTimeout() throws InterruptedException {
        String uuid = "5B1F0C9E-7D3A-4E6B-9A2C-1F4E8D7C6B5A";
        String hold = "{'account':2,'amount':300,'timeoutMillis':%d,'currency':'GBP'}";
        String capture = "{'debitAccount':2,'holdKey':'%s','creditAccount':3,'amount':%d,'currency':'GBP'}";
        postResult("deposits", "gbp-1", "{'account':2,'amount':1000,'currency':'GBP'}");
        postResult("holds", uuid, hold.formatted(3_600_000));
        postResult("holds", "voided", hold.formatted(3_600_000));
        postResult("holds", "expired", hold.formatted(1));

        node.callUntil(
                "GET /v1/ledger/accounts/2?currency=GBP",
                "",
                response -> response.body().path("held").asLong(0) == 600);
        assertThat(List.of(
                        postResult("captures", "gbp-2", capture.formatted(uuid, 301)),
                        postResult("captures", "gbp-3", capture.formatted(uuid, 250)),
                        postResult("captures", "gbp-4", capture.formatted(uuid, 1)),
                        postResult("captures", "gbp-5", capture.formatted("expired", 1)),
                        postResult("voids", "gbp-6", "{'account':2,'holdKey':'voided'}"),
                        postResult("voids", "gbp-7", "{'account':2,'holdKey':'delayed'}")))
                .containsExactly("exceeds_hold", "ok", "hold_not_found", "hold_not_found", "ok", "hold_not_found");
        assertThat(post("holds", "delayed", hold.formatted(1000))
                        .assertSuccess()
                        .required("outcome")
                        .asString())
                .isEqualTo("never");
        node.call("GET /v1/ledger/accounts/2?currency=GBP")
                .assertBody(
                        "{'account':2,'currency':'GBP','balance':750,'held':0,'available':750,'overdraftLimit':0,'frozen':false}");
        node.call("POST /v1/ledger/holds", "{'requestId':'a:1:1:1','account':2,'amount':1,'timeoutMillis':1}")
                .assertError(400, "INVALID_REQUEST");
    }

    @Test
    void lookupReturnsThePostingUntilATrimAndItsVerdictAfterwards() throws InterruptedException {
        String fields =
                "'debitAccount':6,'legs':[{'creditAccount':7,'amount':2},{'creditAccount':1,'amount':3}],'currency':'SEK','memo':'AQI='";
        long offset = post("transfers", "sek-1", "{" + fields + "}")
                .assertSuccess()
                .required("offset")
                .asLong();
        String lookup = "GET /v1/ledger/accounts/6/postings/sek-1";

        JsonNode found = node.callUntil(lookup, "", response -> response.body().has("posting"))
                .body();
        new JsonClient.JsonResponse(200, found.required("posting"))
                .assertBody("{'operation':'transfer','amount':5,'result':'insufficient_funds'," + fields + "}");
        assertThat(found.required("timestampMillis").asLong()).isPositive();
        node.callUntil(
                "POST /v1/shards/0/trim?generation=0&trimLimit=" + (offset + 1),
                "{'beforeOffset':%d}".formatted(offset + 1),
                response -> response.body().path("trimOffset").asLong(0) > offset);

        JsonNode trimmed = node.call(lookup).assertSuccess();
        assertThat(List.of("result", "postingError"))
                .map(name -> trimmed.required(name).asString())
                .containsExactly("insufficient_funds", "OFFSET_TRIMMED");
    }

    @ParameterizedTest
    @ValueSource(ints = {998, 999, 1000, 70_000})
    void lookupReturnsAMemoOfAnyLength(int memoLength) throws InterruptedException {
        String memo = Base64.getEncoder().encodeToString(new byte[memoLength]);
        String key = "memo-" + memoLength;
        postResult("deposits", key, "{'account':3,'amount':1,'currency':'JPY','memo':'" + memo + "'}");

        assertThat(node.call("GET /v1/ledger/accounts/3/postings/" + key)
                        .assertSuccess()
                        .at("/posting/memo")
                        .asString())
                .isEqualTo(memo);
    }

    @Test
    void oneLegIsTheSamePaymentInEitherForm() throws InterruptedException {
        postResult("transfers", "one-leg", "{'debitAccount':5,'creditAccount':6,'amount':1}");

        assertThat(post("transfers", "one-leg", "{'debitAccount':5,'legs':[{'creditAccount':6,'amount':1}]}")
                        .assertSuccess()
                        .required("duplicate")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void batchesPlaceAndEndHolds() throws InterruptedException {
        String hold = "{'idempotencyKey':'%s','account':5,'amount':40,'timeoutMillis':3600000,'currency':'DKK'}";
        String capture =
                "{'idempotencyKey':'%s','debitAccount':5,'holdKey':'dkk-a','creditAccount':6,'amount':30,'currency':'DKK'}";
        String voidHold = "{'idempotencyKey':'void-%1$s','account':5,'holdKey':'%1$s'}";
        postResult("deposits", "dkk-1", "{'account':5,'amount':100,'currency':'DKK'}");

        assertThat(postBatch("holds", hold, "dkk-a", "dkk-b", "dkk-a")).containsExactly("ok", "ok", "ok");
        assertThat(postBatch("captures", capture, "dkk-2", "dkk-3")).containsExactlyInAnyOrder("ok", "hold_not_found");
        assertThat(postBatch("voids", voidHold, "dkk-a", "dkk-b", "dkk-c"))
                .containsExactly("hold_not_found", "ok", "hold_not_found");
        assertThat(postBatch("holds", hold, "dkk-c")).containsExactly("never");
        node.call("GET /v1/ledger/accounts/5?currency=DKK")
                .assertBody(
                        "{'account':5,'currency':'DKK','balance':70,'held':0,'available':70,'overdraftLimit':0,'frozen':false}");
    }

    @Test
    void everyReadTakesACurrency() throws InterruptedException {
        String cursor = node.call("GET /v1/ledger/events?cursor=end")
                .assertSuccess()
                .required("nextCursor")
                .asString();
        postResult("deposits", "nok-1", "{'account':1,'amount':7,'currency':'NOK'}");
        postResult("deposits", "pln-1", "{'account':1,'amount':8,'currency':'PLN'}");
        postResult("account-settings", "unnamed-limit", "{'account':1,'overdraftLimit':0}");
        postResult("account-settings", "all-unfrozen", "{'account':1,'frozen':false}");
        postResult("voids", "any-void", "{'account':1,'holdKey':'nok-hold'}");

        assertThat(node.call("GET /v1/ledger/events?currency=NOK&limit=&waitMillis=&cursor=" + cursor)
                        .assertSuccess()
                        .findValuesAsString("idempotencyKey"))
                .containsExactly("nok-1", "all-unfrozen", "any-void");
        assertThat(node.call("GET /v1/ledger/accounts/1/entries?currency=NOK&limit=&before=")
                        .assertSuccess()
                        .findValuesAsString("idempotencyKey"))
                .containsExactly("nok-1");
        assertThat(node.call("GET /v1/ledger/audit?currency=NOK")
                        .assertSuccess()
                        .required("currencies")
                        .findValuesAsString("balanceSum"))
                .containsExactly("7");
        assertThat(node.call("GET /v1/ledger/accounts/1/postings/pln-1?currency=NOK")
                        .assertSuccess()
                        .at("/posting/currency")
                        .asString())
                .isEqualTo("PLN");
        assertThat(node.call("POST /v1/ledger/resolve", "{'account':1,'idempotencyKey':'pln-1','currency':'NOK'}")
                        .assertSuccess()
                        .required("result")
                        .asString())
                .isEqualTo("ok");
        for (String path : List.of("events", "audit", "accounts/1/postings/pln-1")) {
            node.call("GET /v1/ledger/" + path + "?currency=nok").assertError(400, "INVALID_REQUEST");
        }
    }

    @Test
    void fullBatchHoldsTransfersWithFourLegs() throws InterruptedException {
        String request =
                "{'idempotencyKey':'batch-%d','debitAccount':7,'currency':'CHF','memo':'','waitForCredit':false,'legs':["
                        + repeatLeg(4) + "]}";
        String requests = IntStream.range(0, 1000).mapToObj(request::formatted).collect(Collectors.joining(","));

        assertThat(node.call("POST /v1/ledger/transfers/batch", "{'requests':[" + requests + "]}")
                        .assertSuccess()
                        .required("responses")
                        .size())
                .isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            transfers        | {'debitAccount':1,'legs':[]}                                        | legs length=0 is below the minimum of 1
            transfers        | {'debitAccount':1,'legs':[SEVENTEEN_LEGS]}                          | legs length=17 exceeds the limit of 16
            transfers        | {'debitAccount':1,'amount':1,'legs':[{'creditAccount':4,'amount':1}]} | legs replaces creditAccount and amount
            transfers        | {'debitAccount':1,'legs':[{'creditAccount':4,'amount':1,'fee':1}]}  | unknown field "fee" in legs[0]
            transfers        | {'debitAccount':1,'legs':[{'creditAccount':4,'amount':0}]}          | legs[0]: amount=0 is below the minimum of 1
            transfers        | {'debitAccount':1,'legs':[{'creditAccount':4,'amount':'9223372036854775807'},{'creditAccount':4,'amount':1}]} | the sum of the amounts of legs exceeds
            deposits         | {'account':1,'amount':1,'currency':'eur'}                           | currency="eur" is not 3 to 12 capital
            withdrawals      | {'account':1,'amount':1,'currency':null}                            | currency=null is not a string
            holds            | {'account':1,'amount':1,'timeoutMillis':315360000001}               | timeoutMillis=315360000001 exceeds the limit
            voids            | {'account':1,'holdKey':''}                                          | holdKey length=0 is below the minimum of 1
            account-settings | {'account':1}                                                       | expected overdraftLimit, frozen or both
            account-settings | {'account':1,'overdraftLimit':-1}                                   | overdraftLimit=-1 is below the minimum of 0
            account-settings | {'account':1,'frozen':'yes'}                                        | is not true or false
            """)
    void invalidInputNamesItsCauseAndSettlesNothing(String path, String body, String expectedMessage)
            throws InterruptedException {
        JsonNode error = post(path, "invalid", body.replace("SEVENTEEN_LEGS", repeatLeg(17)))
                .assertError(400, "INVALID_REQUEST");

        assertThat(error.required("message").asString()).contains(expectedMessage);
        node.call("GET /v1/ledger/accounts/1/postings/invalid").assertError(404, "NOT_FOUND");
    }

    /** Formats {@code request} with each key, and returns the result of each, or its outcome if it has none. */
    private static List<String> postBatch(String path, String request, String... keys) throws InterruptedException {
        String requests = Stream.of(keys).map(request::formatted).collect(Collectors.joining(","));
        return node
                .call("POST /v1/ledger/" + path + "/batch", "{'requests':[" + requests + "]}")
                .assertSuccess()
                .findValues("body")
                .stream()
                .map(body ->
                        body.required(body.has("result") ? "result" : "outcome").asString())
                .toList();
    }

    private static String repeatLeg(int legCount) {
        return String.join(",", Collections.nCopies(legCount, "{'creditAccount':4,'amount':1}"));
    }

    private static JsonClient.JsonResponse post(String path, String idempotencyKey, String body)
            throws InterruptedException {
        return node.withKeys(idempotencyKey).call("POST /v1/ledger/" + path, body);
    }

    private static String postResult(String path, String idempotencyKey, String body) throws InterruptedException {
        return post(path, idempotencyKey, body)
                .assertSuccess()
                .required("result")
                .asString();
    }
}
