package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class MonitoringTest {

    private static EmbeddedCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startClusterWithOneNodeDown() throws Exception {
        cluster = EmbeddedCluster.builder().shards(2).stateMachine("ledger").start();
        // A leader transfer between the reports of two nodes would show two leaders, or none.
        JsonClient.of(cluster, 1)
                .callWithCondition("PUT /v1/config/leaderBalancing", "{'value':0}")
                .assertSuccess();
        JsonClient.of(cluster, 1)
                .call("PUT /v1/shards/0/consumers/reports", "{'offset':0}")
                .assertSuccess();
        cluster.crashNode(3);
        cluster.awaitReady();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"../deploy/alerts.yml", "../docs/monitoring.md"})
    void exportsEveryMetricNamedIn(Path file) throws IOException {
        List<String> metricNames = findMatches("fencelog_\\w+", Files.readString(file));
        assertThat(fetchMetrics())
                .contains(metricNames.stream().map(name -> "\n" + name).toList());
    }

    @Test
    void exportsEveryMetricOfTheDashboard() throws IOException {
        List<String> exportedNames = findMatches("(?m)^\\w+", fetchMetrics());
        assertThat(readDashboardQueries())
                .flatMap(query -> findMatches("\\w+(?=\\{)", query))
                .isNotEmpty()
                // Prometheus adds this series.
                .filteredOn(name -> !name.equals("up"))
                .isSubsetOf(exportedNames);
    }

    @Test
    @ExternalProgram.Required
    void promtoolParsesEveryQueryOfTheDashboard() throws Exception {
        List<Map<String, String>> rules = readDashboardQueries().stream()
                .map(query -> Map.of("record", "query", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        Path file = directory.resolve("rules.json");
        new JsonMapper().writeValue(file, Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));
        assertThat(ExternalProgram.runCommand(
                        directory, "", List.of("promtool", "check", "rules", "--lint=none", file.toString())))
                .contains("SUCCESS: " + rules.size() + " rules");
    }

    @Test
    @ExternalProgram.Required
    void passesPromtoolCheck() throws Exception {
        assertThat(ExternalProgram.runCommand(directory, fetchMetrics(), List.of("promtool", "check", "metrics")))
                .isBlank();
    }

    @Test
    @ExternalProgram.Required
    void rendersShardGridInBrowser() throws Exception {
        String page = renderStatusPage();
        assertThat(page).contains("class=\"degraded\">degraded</span>", " 0 records/s");
        List<String> shardRows = findMatches("<tr><td.*?</tr>", page.substring(page.indexOf("<table id=\"shards\">")));
        assertThat(shardRows)
                .hasSize(3)
                .allSatisfy(row -> assertThat(row)
                        .containsOnlyOnce(">leader")
                        .containsOnlyOnce(">follower")
                        .endsWith(">unreachable</td></tr>"));
    }

    @Test
    @ExternalProgram.Required
    void rendersMarkupInProblemAsText() throws Exception {
        ObjectNode status =
                (ObjectNode) JsonClient.of(cluster, 1).call("GET /v1/status").assertSuccess();
        status.put("node", 3).putArray("problems").add("<b>halted</b>");
        HttpServer thirdNode = HttpServer.create(
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(), cluster.getHttpUri(3).getPort()),
                0);
        thirdNode.createContext("/v1/status", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(status.toString().getBytes(StandardCharsets.UTF_8));
            }
        });
        thirdNode.start();
        try {
            assertThat(renderStatusPage()).contains(">&lt;b&gt;halted&lt;/b&gt;</td>");
        } finally {
            thirdNode.stop(0);
        }
    }

    private String renderStatusPage() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=3000",
                "--dump-dom",
                cluster.getHttpUri(1).toString()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        return ExternalProgram.runCommand(directory, "", command);
    }

    private static List<String> readDashboardQueries() {
        return new JsonMapper().readTree(Path.of("../deploy/dashboard.json")).findValuesAsString("expr");
    }

    private static List<String> findMatches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static String fetchMetrics() throws IOException {
        try (InputStream input =
                cluster.getHttpUri(1).resolve("/metrics").toURL().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
