package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.testkit.EmbeddedCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one node. JSON in arguments uses single quotes. */
record JsonClient(HttpClient client, URI baseUri, List<String> idempotencyKeys) {
    private static final JsonMapper JSON = new JsonMapper();
    private static final HttpClient PLAIN_CLIENT = HttpClient.newHttpClient();
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    record JsonResponse(int status, JsonNode body) {
        JsonNode assertError(int expectedStatus, String expectedError) {
            assertThat(status + " " + body.path("error").asString(""))
                    .as("%s", body)
                    .isEqualTo(expectedStatus + " " + expectedError);
            return body;
        }

        JsonNode assertSuccess() {
            assertThat(status).as("%s", body).isEqualTo(200);
            return body;
        }

        /** Asserts the whole body of an account without holds or settings. A string argument is a JSON value. */
        void assertAccount(Object account, Object balance) {
            assertBody("{'account':%s,'balance':%s,'held':0,'available':%s,'overdraftLimit':0,'frozen':false}"
                    .formatted(account, balance, balance));
        }

        void assertBody(String expectedJson) {
            assertThat((Object) assertSuccess()).isEqualTo(JSON.readTree(expectedJson.replace('\'', '"')));
        }
    }

    JsonClient(HttpClient client, URI baseUri) {
        this(client, baseUri, List.of());
    }

    /** Returns a client that sends one {@code Idempotency-Key} header for each of {@code keys}. */
    JsonClient withKeys(String... keys) {
        return new JsonClient(client, baseUri, List.of(keys));
    }

    static JsonClient of(EmbeddedCluster cluster, int nodeId) {
        return new JsonClient(PLAIN_CLIENT, cluster.getHttpUri(nodeId));
    }

    CompletableFuture<JsonResponse> sendOnce(String methodAndPath, String body) {
        String[] parts = methodAndPath.split(" ", 2);
        HttpRequest.Builder request = HttpRequest.newBuilder(baseUri.resolve(parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .timeout(TIMEOUT);
        idempotencyKeys.forEach(key -> request.header("Idempotency-Key", key));
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new JsonResponse(response.statusCode(), JSON.readTree(response.body())));
    }

    /** Repeats a call until its response meets {@code condition}. */
    JsonResponse callUntil(String methodAndPath, String body, Predicate<JsonResponse> condition)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            JsonResponse response = sendOnce(methodAndPath, body).join();
            if (condition.test(response)) {
                return response;
            }
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left for %s, which returned %s", methodAndPath, response)
                    .isPositive();
            Thread.sleep(20);
        }
    }

    /** Repeats a call while the status is 503, as the API asks of clients. */
    JsonResponse call(String methodAndPath, String body) throws InterruptedException {
        return callUntil(methodAndPath, body, response -> response.status() != 503);
    }

    JsonResponse call(String methodAndPath) throws InterruptedException {
        return call(methodAndPath, "");
    }

    /** Returns {@code methodAndPath} with the condition that the node requires for it in the current state. */
    String addCondition(String methodAndPath, String body) throws InterruptedException {
        JsonNode refusal = call(methodAndPath, body).assertError(428, "CONDITION_REQUIRED");
        return methodAndPath + "?" + refusal.required("condition").asString();
    }

    /** Reads the condition again if another change came first, such as the enrollment of a node. */
    JsonResponse callWithCondition(String methodAndPath, String body) throws InterruptedException {
        JsonResponse response = call(addCondition(methodAndPath, body), body);
        return response.body().path("error").asString("").equals("CONFLICT")
                ? callWithCondition(methodAndPath, body)
                : response;
    }

    JsonResponse callWithCondition(String methodAndPath) throws InterruptedException {
        return callWithCondition(methodAndPath, "");
    }

    void openFirstSession(String clientId) throws InterruptedException {
        call("POST /v1/sessions", "{'clientId':'%s','nonce':'first'}".formatted(clientId))
                .assertSuccess();
    }

    /** Waits for the credits that bring {@code account} to {@code expectedBalance}. */
    void awaitBalance(long account, long expectedBalance) throws InterruptedException {
        callUntil(
                "GET /v1/ledger/accounts/" + account,
                "",
                response -> response.body().path("balance").asLong(-1) == expectedBalance);
    }
}
