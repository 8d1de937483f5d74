package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.http.JsonClient.JsonResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples through a proxy that withholds each session's first write, and drops the reply of every other. */
@ExternalProgram.Required
class HttpExamplesTest {
    private static final Pattern WRITE_CALL = Pattern.compile("POST /v1/ledger/(deposits|transfers)");

    private final Map<String, String> withheldBodiesByCall = new ConcurrentHashMap<>();

    @Test
    void examplesMoveMoneyExactlyOnce(@TempDir Path directory) throws Exception {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        try (EmbeddedCluster cluster =
                EmbeddedCluster.builder().shards(2).stateMachine("ledger").start()) {
            JsonClient node = JsonClient.of(cluster, 1);
            proxy.createContext("/", exchange -> forwardWithFaults(exchange, node));
            proxy.start();
            String proxyUrl = "http://127.0.0.1:" + proxy.getAddress().getPort();
            String crashedUrl = cluster.getHttpUri(3).toString();
            cluster.crashNode(3);

            assertThat(ExternalProgram.runCommand(
                            directory,
                            "",
                            List.of("bash", "../examples/http/deposit.sh", "engine", "1", "100", crashedUrl, proxyUrl)))
                    .contains("engine:1:1:1 is never");
            assertThat(ExternalProgram.runCommand(
                            directory,
                            "",
                            List.of(
                                    "python3",
                                    "../examples/http/transfer.py",
                                    "engine",
                                    "1",
                                    "4",
                                    "30",
                                    crashedUrl,
                                    proxyUrl)))
                    .contains("engine:1:2:1 is never");

            assertThat(withheldBodiesByCall).hasSize(2);
            for (Map.Entry<String, String> delayed : withheldBodiesByCall.entrySet()) {
                assertThat(node.call(delayed.getKey(), delayed.getValue())
                                .assertSuccess()
                                .get("outcome")
                                .asString())
                        .isEqualTo("never");
            }
            node.call("GET /v1/ledger/accounts/1").assertAccount(1, 70);
            node.awaitBalance(4, 30);
        } finally {
            proxy.stop(0);
        }
    }

    private void forwardWithFaults(HttpExchange exchange, JsonClient node) throws IOException {
        try (exchange) {
            String call = exchange.getRequestMethod() + " " + exchange.getRequestURI();
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            if (!WRITE_CALL.matcher(call).matches()) {
                JsonResponse response = node.sendOnce(call, body).join();
                exchange.sendResponseHeaders(response.status(), 0);
                exchange.getResponseBody().write(response.body().toString().getBytes(StandardCharsets.UTF_8));
            } else if (body.contains(":1\"")) {
                withheldBodiesByCall.put(call, body);
            } else {
                node.sendOnce(call, body).join();
            }
        }
    }
}
