package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.HistoryLostException;
import io.fencelog.api.RecordPage;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.Subscription;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each shard has lost its two records of generation 0, and has four records of the next generation. */
class ReaderGenerationTest {
    private static final int SHARD_COUNT = 40;

    private static EmbeddedCluster cluster;
    private static FencelogTransport transport;
    private static long generation;
    private static long lostReadIndex;

    @BeforeAll
    static void restoreCluster(@TempDir File copy) throws Exception {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .configure(config -> ClusterConfig.of("readers", SHARD_COUNT, 1, "ledger", config.nodes()))
                .start();
        File directory = cluster.getConfig().getNode(1).dataDirectory().toFile();
        cluster.stopNode(1);
        FileUtils.copyDirectory(directory, copy);
        cluster.startNode(1);
        transport = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofMinutes(1))
                .connectTransport();
        depositOnEachShard(2);
        for (int count = 0; count < 50; count++) {
            transport.setCheckpoint("lost", 0, 0).join();
        }
        lostReadIndex = fetchReadIndex();
        cluster.crashNode(1);
        cluster.wipeNode(1);
        FileUtils.copyDirectory(copy, directory);
        cluster.startNode(1);
        generation = cluster.confirmCopy();
        assertThat(runCommand("keys reconcile --yes")).isZero();
        depositOnEachShard(4);
    }

    @AfterAll
    static void closeCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void concurrentSubscriptionsKeepTheirGeneration() {
        assertThat(subscribeToEachShard(0)).allSatisfy(ReaderGenerationTest::assertHistoryLost);
        assertThat(subscribeToEachShard(generation))
                .map(CompletableFuture::join)
                .hasOnlyElementsOfType(RecordPage.class);
    }

    @Test
    void javaCallWithoutGenerationIsOfGenerationZero() {
        assertThat(transport.read(0, 0, 2).join().nextOffset()).isEqualTo(2);

        assertHistoryLost(transport.read(0, 2, 1));
        assertHistoryLost(transport.poll(0, 2, 1));
        assertHistoryLost(transport.setCheckpoint("java", 0, 2));
        assertHistoryLost(transport.subscribe(0, 2, page -> {}).getCompletion());
        assertThat(transport.setCheckpoint("java", 0, 2, generation).join().checkpoints())
                .containsEntry("java", 2L);
        assertThat(transport.deleteCheckpoint("java", 0).join().checkpoints()).doesNotContainKey("java");
    }

    @Test
    void httpCallWithoutGenerationIsOfGenerationZero() throws Exception {
        for (String path : List.of("records?from=2", "records?from=2&waitMillis=100")) {
            assertThat(fetchStatus("GET", path, "")).isEqualTo(410);
            assertThat(fetchStatus("GET", path + "&generation=" + generation, ""))
                    .isEqualTo(200);
        }
        assertThat(fetchStatus("PUT", "consumers/web", "{\"offset\":2}")).isEqualTo(410);
        assertThat(fetchStatus("PUT", "consumers/web?generation=" + generation, "{\"offset\":2}"))
                .isEqualTo(200);
    }

    @Test
    void trimFromTheLostHistoryDeletesNothing() throws Exception {
        assertThat(fetchStatus("POST", "trim?trimLimit=2&generation=0", "{\"beforeOffset\":2}"))
                .isEqualTo(410);
        assertThat(transport.describe(0).join().trimOffset()).isZero();

        assertThat(sendRequest("POST", "3/trim?trimLimit=1", "{\"beforeOffset\":1}")
                        .statusCode())
                .isEqualTo(200);
        assertThat(fetchJson("POST", "3/trim?trimLimit=2&generation=" + generation, "{\"beforeOffset\":2}")
                        .get("trimOffset")
                        .asLong())
                .isEqualTo(2);
    }

    @Test
    void checkpointChangeFromTheLostHistoryUndoesNoSave() throws Exception {
        transport.setCheckpoint("saved", 0, 0).join();

        assertThat(fetchStatus("DELETE", "consumers/saved?readIndex=" + lostReadIndex, ""))
                .isEqualTo(409);
        assertThat(fetchStatus("DELETE", "consumers/saved?readIndex=" + fetchReadIndex(), ""))
                .isEqualTo(200);
    }

    @Test
    void commandWithOffsetIsOfGenerationZero() {
        for (String command : List.of("read --shard 0 --from 2", "tail --shard 0 --from 2 --limit 1")) {
            assertThat(runCommand(command)).isEqualTo(ExitCodes.FAILURE);
            assertThat(runCommand(command + " --generation " + generation)).isZero();
        }
    }

    @Test
    void commandWithoutOffsetIsOfTheCurrentGeneration() {
        transport.trim(1, 2).join();
        assertThat(runCommand("read --shard 1")).isZero();

        CompletableFuture<Integer> tail = CompletableFuture.supplyAsync(() -> runCommand("tail --shard 1 --limit 1"));
        while (!tail.isDone()) {
            depositOnShard(1).join();
        }
        assertThat(tail.join()).isZero();
    }

    @Test
    void ledgerClientReadsTheTransferOfAVerdict() {
        KeyedLedgerClient ledger = new KeyedLedgerClient(transport);
        LedgerOutcome posted = ledger.transferAndCredit("rent", findAccount(2), findAccount(3), 1)
                .join();

        assertThat(ledger.resolve("rent", findAccount(2)).join()).isEqualTo(posted);
    }

    private static List<CompletableFuture<Object>> subscribeToEachShard(long readerGeneration) {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> {
                    CompletableFuture<RecordPage> page = new CompletableFuture<>();
                    Subscription subscription = transport.subscribe(shard, 2, readerGeneration, page::complete);
                    return CompletableFuture.anyOf(page, subscription.getCompletion())
                            .whenComplete((result, failure) -> subscription.close());
                })
                .toList();
    }

    private static void assertHistoryLost(CompletableFuture<?> call) {
        assertThatThrownBy(call::join).hasCauseInstanceOf(HistoryLostException.class);
    }

    private static void depositOnEachShard(int recordCount) {
        List<CompletableFuture<LedgerOutcome>> deposits = IntStream.range(0, recordCount * SHARD_COUNT)
                .mapToObj(index -> depositOnShard(index % SHARD_COUNT))
                .toList();
        assertThat(deposits).map(CompletableFuture::join).hasOnlyElementsOfType(LedgerOutcome.Posted.class);
    }

    private static CompletableFuture<LedgerOutcome> depositOnShard(int shard) {
        return new KeyedLedgerClient(transport).deposit(UUID.randomUUID().toString(), findAccount(shard), 1);
    }

    private static long findAccount(int shard) {
        return LongStream.range(0, Long.MAX_VALUE)
                .filter(account -> Accounts.getShard(account, SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static long fetchReadIndex() throws Exception {
        return fetchJson("GET", "0/consumers/saved", "").get("readIndex").asLong();
    }

    private static int fetchStatus(String method, String path, String body) throws Exception {
        return sendRequest(method, "0/" + path, body).statusCode();
    }

    private static JsonNode fetchJson(String method, String path, String body) throws Exception {
        return JsonMapper.shared().readTree(sendRequest(method, path, body).body());
    }

    private static HttpResponse<String> sendRequest(String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(cluster.getHttpUri(1).resolve("/v1/shards/" + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }

    private static int runCommand(String command) {
        return Main.execute((command + " --timeout 1m --servers " + cluster.getServers()).split(" ", -1));
    }
}
