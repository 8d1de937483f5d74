package io.fencelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Reply;
import io.fencelog.server.config.Limit;
import io.fencelog.server.http.RawHttpConnection.RawResponse;
import io.fencelog.server.http.StubNodeService.Call;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpConnectionTest {
    @Test
    void writesPipelinedResponsesInRequestOrder() throws Exception {
        int requestCount = 500;
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            Deque<Call> newestFirst = new ArrayDeque<>();
            for (int sequence = 1; sequence <= requestCount; sequence++) {
                sendAppend(connection, sequence, "");
                newestFirst.addFirst(node.takeCall());
            }
            connection.sendRequest("GET /v1/unknown", "");
            connection.socket.shutdownOutput();
            newestFirst.forEach(Call::commitAppend);

            for (int sequence = 1; sequence <= requestCount; sequence++) {
                assertThat(connection.readResponse().parseJson().get("offset").asInt())
                        .isEqualTo(sequence);
            }
            assertThat(connection.readResponse().status()).isEqualTo(404);
            assertThat(connection.input.read()).isEqualTo(-1);
        }
    }

    @Test
    void refusesAWholeBatchUntilEarlierBatchesHaveReleasedTheirMemory() throws Exception {
        String route = "POST /v1/ledger/deposits/batch";
        String batch = IntStream.range(0, BatchRoutes.MAX_REQUESTS)
                .mapToObj(index -> "{\"idempotencyKey\":\"k%d\",\"account\":1,\"amount\":1}".formatted(index))
                .collect(Collectors.joining(",", "{\"requests\":[", "]}"));
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_TOTAL_BUFFER_BYTES, 4 << 20));
                RawHttpConnection first = node.openConnection();
                RawHttpConnection second = node.openConnection()) {
            assertThat(first.fetchResponse(route, batch + "]").status()).isEqualTo(400);
            for (int round = 0; round < 2; round++) {
                first.sendRequest(route, batch);
                Call unanswered = node.takeCall();

                RawResponse refusal = second.fetchResponse(route, batch);
                assertThat(refusal.status()).isEqualTo(503);
                assertThat(refusal.body()).contains("OVERLOADED", "the batch was not executed");

                unanswered.commitAppend();
                for (int count = unanswered.request().countAppendedRecords(); count < BatchRoutes.MAX_REQUESTS; ) {
                    Call call = node.takeCall();
                    count += call.request().countAppendedRecords();
                    call.commitAppend();
                }
                assertThat(first.readResponse().status()).isEqualTo(200);
            }
            assertThat(node.submissionSizes).hasSize(2);
        }
    }

    @Test
    void keyedWritesOfABatchShareACallAndOneIsRetriedAlone() throws Exception {
        String batch = IntStream.range(0, 3)
                .mapToObj(index -> "{\"idempotencyKey\":\"k%d\",\"account\":1,\"amount\":1}".formatted(index))
                .collect(Collectors.joining(",", "{\"requests\":[", "]}"));
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("POST /v1/ledger/deposits/batch", batch);
            Call shared = node.takeCall();
            shared.callback()
                    .accept(new Reply.Parts(List.of(
                            new Reply.Applied(7, new byte[] {1, 0, 0}),
                            new Reply.Failure(ErrorCode.LEADER_CHANGED, "retried"),
                            new Reply.Failure(ErrorCode.KEY_EXPIRED, "refused"))));
            Call retry = node.takeCall();
            assertThat(retry.request())
                    .isSameAs(((KeyedAppends) shared.request()).getAppends().get(1));
            retry.callback().accept(new Reply.Applied(9, new byte[] {1, 0, 0}));

            assertThat(connection.readResponse().body())
                    .containsSubsequence("k0", "\"offset\":7", "k1", "\"offset\":9", "KEY_EXPIRED", "k2");
        }
    }

    @Test
    void resumesReadingAfterThePipelineWasFull() throws Exception {
        int requestCount = 2500;
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendText("GET /v1/status HTTP/1.1\r\n\r\n".repeat(requestCount));
            for (int index = 0; index < requestCount; index++) {
                assertThat(connection.readResponse().status()).isEqualTo(200);
            }
        }
    }

    @Test
    void resumesReadingAfterLargeResponse() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            for (int round = 0; round < 3; round++) {
                connection.sendRequest("POST /v1/shards/0/query", "{\"query\":\"\"}");
                node.takeCall().callback().accept(new Reply.Value(new byte[3 << 18]));
                assertThat(connection.readResponse().parseJson().get("result").asString())
                        .hasSize(4 << 18);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"OUT_OF_ORDER", "LEADER_CHANGED"})
    void resendsTheSameRequestAfterTransientRefusal(ErrorCode code) throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            sendAppend(connection, 2, "");
            Call first = node.takeCall();
            first.refuseWith(code);
            Call second = node.takeCall();
            assertThat(second.request()).isSameAs(first.request());
            second.refuseWith(ErrorCode.NO_QUORUM);

            RawResponse response = connection.readResponse();
            assertThat(response.status()).isEqualTo(503);
            assertThat(response.body()).isEqualTo("{\"error\":\"NO_QUORUM\",\"message\":\"refused by the test\"}");
        }
    }

    @Test
    void listsUnreachableShardAsPending() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("POST /v1/sessions", "{\"clientId\":\"a\",\"nonce\":\"n\"}");
            node.takeCall().callback().accept(new Reply.Epoch(true, 1));
            node.takeCall().refuseWith(ErrorCode.NO_QUORUM);
            assertThat(connection.readResponse().body())
                    .isEqualTo("{\"epoch\":1,\"shardCount\":1,\"pendingShards\":[0]}");
        }
    }

    @Test
    void refusesConnectionsAboveTheLimit() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_CONNECTIONS, 1));
                RawHttpConnection first = node.openConnection()) {
            assertThat(first.fetchResponse("GET /livez", "").status()).isEqualTo(200);
            try (RawHttpConnection second = node.openConnection()) {
                assertThat(second.readResponse().body()).contains("OVERLOADED", "limits.maxConnections=1");
            }
            assertThat(first.fetchResponse("GET /livez", "").status()).isEqualTo(200);
        }
    }

    @Test
    void refusesOnlyLargeBodiesWhileBuffersAreFull() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_TOTAL_BUFFER_BYTES, 4 << 20));
                RawHttpConnection filling = node.openConnection();
                RawHttpConnection other = node.openConnection()) {
            List<Call> heldCalls = new ArrayList<>();
            for (int sequence = 1; sequence <= 4; sequence++) {
                sendAppend(filling, sequence, "A".repeat((1 << 20) - 100));
                heldCalls.add(node.takeCall());
            }
            assertThat(other.fetchResponse("GET /livez", "{}" + " ".repeat(1000))
                            .status())
                    .isEqualTo(200);
            String largeBody = "{}" + " ".repeat((64 << 10) - 1);
            assertThat(other.fetchResponse("GET /livez", largeBody).body()).contains("OVERLOADED");

            for (Call call : heldCalls) {
                call.commitAppend();
                filling.readResponse();
            }
            assertThat(filling.fetchResponse("GET /livez", largeBody).status()).isEqualTo(200);
        }
    }

    @Test
    void answersStatusWhileEveryCallThreadIsBusy() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection first = node.openConnection();
                RawHttpConnection second = node.openConnection()) {
            node.callGate = new CompletableFuture<>();
            try {
                for (RawHttpConnection busy : List.of(first, second)) {
                    assertThat(busy.fetchResponse("GET /livez", "").status()).isEqualTo(200);
                    sendAppend(busy, 1, "");
                    node.takeCall().commitAppend();
                }
                try (RawHttpConnection probe = node.openConnection()) {
                    assertThat(probe.fetchResponse("GET /v1/status", "").status())
                            .isEqualTo(200);
                }
            } finally {
                node.callGate.complete(null);
            }
            assertThat(second.readResponse().body()).contains("committed");
        }
    }

    @Test
    void answersARequestThatArrivesWithTheEndOfInput() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of())) {
            for (int round = 0; round < 100; round++) {
                try (RawHttpConnection connection = node.openConnection()) {
                    connection.sendRequest(round % 2 == 0 ? "GET /livez" : "GET /status.css", "");
                    connection.socket.shutdownOutput();
                    assertThat(connection.readResponse().status()).isEqualTo(200);
                    assertThat(connection.input.read()).isEqualTo(-1);
                }
            }
        }
    }

    @Test
    void answersExpectationsInRequestOrder() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            sendAppend(connection, 1, "");
            connection.sendRequest("GET /livez", "{}", "Expect: 100-continue");
            connection.sendRequest("HEAD /livez", "");
            connection.sendRequest("GET /livez", "{}", "Expect: other");
            connection.sendRequest("HEAD /livez", "{}", "Expect: 100-continue");
            sendAppend(connection, 2, "");
            List.of(node.takeCall(), node.takeCall()).forEach(Call::commitAppend);

            assertThat(connection.readResponse().body()).contains("committed");
            assertThat(connection.readResponse().headers())
                    .startsWith("HTTP/1.1 100")
                    .doesNotContain("content-length");
            assertThat(connection.readResponse().body()).contains("live");
            assertThat(connection.readResponse(false).status()).isEqualTo(200);
            assertThat(connection.readResponse().headers()).startsWith("HTTP/1.1 417");
            assertThat(connection.readResponse().status()).isEqualTo(100);
            assertThat(connection.readResponse(false).status()).isEqualTo(200);
            assertThat(connection.readResponse().headers()).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void takesTheHostFromAnAbsoluteTarget() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            assertThat(connection
                            .fetchResponse("GET HTTP://localhost:1/livez", "", "Host: other.invalid")
                            .status())
                    .isEqualTo(200);
            assertThat(connection.fetchResponse("GET http://localhost", "").body())
                    .contains("<html");
            assertThat(connection
                            .fetchResponse("GET http://other.invalid/livez", "", "Host: localhost")
                            .status())
                    .isEqualTo(403);
            assertThat(connection
                            .fetchResponse("GET /livez", "", "Host: localhost", "Host: localhost")
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void settlesNothingForHead() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("HEAD /v1/shards/0/records?settle=a:0:1:1", "");
            assertThat(connection.readResponse(false).status()).isEqualTo(405);
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void closesOnlyIdleConnections() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of(Limit.MAX_IDLE_MILLIS, 1000));
                RawHttpConnection waiting = node.openConnection()) {
            sendAppend(waiting, 1, "");
            Call call = node.takeCall();
            try (RawHttpConnection idle = node.openConnection()) {
                idle.fetchResponse("GET /livez", "");
                assertThat(idle.input.read()).isEqualTo(-1);
            }
            call.commitAppend();
            assertThat(waiting.readResponse().status()).isEqualTo(200);
        }
    }

    @Test
    void servesOnlyProbesAndMetricsOnTheProbePort() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection =
                        new RawHttpConnection(node.getNodeConfig().probePort())) {
            for (String call : List.of("GET /livez", "GET /readyz", "GET /metrics")) {
                assertThat(connection.fetchResponse(call, "").status()).isEqualTo(200);
            }
            for (String call : List.of("GET /v1/status", "GET /v1/ledger/accounts/1", "POST /v1/append", "GET /")) {
                assertThat(connection.fetchResponse(call, "").status()).isEqualTo(404);
            }
        }
    }

    @Test
    void reportsPortInUse() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of())) {
            assertThatThrownBy(() -> HttpListener.start(node, node.metrics))
                    .hasMessageContaining("cannot listen on httpPort 127.0.0.1:"
                            + node.getNodeConfig().listen().httpPort());
        }
    }

    private static void sendAppend(RawHttpConnection connection, int sequence, String payload) throws IOException {
        connection.sendRequest(
                "POST /v1/append",
                "{\"requestId\":\"a:0:1:%d\",\"key\":\"\",\"payload\":\"%s\"}".formatted(sequence, payload));
    }
}
