package io.fencelog.connect;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the connector of docs/kafka-connect.md against a real broker. */
@Timeout(900)
class ExactlyOnceIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int ACCOUNT_COUNT = 20;
    private static final int KILL_COUNT = 2;
    private static final int EVENTS_BETWEEN_KILLS = 500;

    private final List<JsonNode> events = new ArrayList<>();
    private final AtomicBoolean isLoadStopped = new AtomicBoolean();

    @Test
    void deliversEachEventOnceWhileWorkersAndLeadersAreKilled(@TempDir Path directory) throws Exception {
        try (KafkaProcesses kafka = new KafkaProcesses(directory);
                EmbeddedCluster cluster = EmbeddedCluster.builder()
                        .nodes(3)
                        .shards(4)
                        .stateMachine("ledger")
                        .start();
                FencelogTransport transport = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .deadline(TIMEOUT)
                        .connectTransport();
                KafkaConsumer<String, String> consumer = createConsumer(kafka)) {
            kafka.startBroker();
            Process worker = kafka.startWorker();
            createConnector(kafka, cluster);
            CompletableFuture<?> load =
                    CompletableFuture.runAsync(() -> sendTransfers(new KeyedLedgerClient(transport)));

            for (int kill = 0; kill < KILL_COUNT; kill++) {
                awaitEvents(consumer, countRecords(transport) + EVENTS_BETWEEN_KILLS);
                int nodeId = cluster.crashLeader(kill);
                awaitEvents(consumer, countRecords(transport) + EVENTS_BETWEEN_KILLS);
                worker.destroyForcibly().waitFor();
                cluster.startNode(nodeId);
                cluster.awaitReady();
                worker = kafka.startWorker();
            }
            isLoadStopped.set(true);
            load.join();
            Polling.waitUntil(
                    TIMEOUT,
                    () -> "the checkpoints to reach the end",
                    () -> describeShards(transport).stream()
                            .allMatch(shard -> shard.checkpoints().getOrDefault("kafka", -1L) == shard.endOffset()));
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            Polling.waitUntil(TIMEOUT, () -> "the end of the topic", () -> {
                receiveEvents(consumer);
                return endOffsets.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });

            assertThat(events.stream()
                            .map(event -> event.get("shard") + ":" + event.get("offset"))
                            .toList())
                    .doesNotHaveDuplicates()
                    .hasSize((int) countRecords(transport));
            assertThat(events).allMatch(event -> event.get("idempotencyKey").isString());
            events.stream()
                    .collect(Collectors.groupingBy(
                            event -> event.get(event.get("account").isNull() ? "debitAccount" : "account")))
                    .values()
                    .forEach(own -> assertThat(own)
                            .map(event -> event.get("offset").asLong())
                            .isSorted());
        } finally {
            isLoadStopped.set(true);
        }
    }

    private void sendTransfers(KeyedLedgerClient ledger) {
        IntStream.range(0, ACCOUNT_COUNT)
                .forEach(account -> ledger.deposit("funding", account, 1L << 40).join());
        for (int round = 0; !isLoadStopped.get(); round++) {
            String key = "payment-" + round;
            assertThat(Futures.collectShards(
                                    ACCOUNT_COUNT,
                                    account -> ledger.transferAndCredit(key, account, (account + 1) % ACCOUNT_COUNT, 1))
                            .join())
                    .hasOnlyElementsOfType(LedgerOutcome.Posted.class);
        }
    }

    private static void createConnector(KafkaProcesses kafka, EmbeddedCluster cluster) throws IOException {
        String manual = Files.readString(Path.of("../docs/kafka-connect.md"));
        String config = manual.substring(manual.indexOf("```json") + "```json".length());
        HttpRequest request = HttpRequest.newBuilder(kafka.getWorkerUri().resolve("/connectors/ledger/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(
                        config.substring(0, config.indexOf("```")).replace("localhost:7410", cluster.getServers())))
                .build();
        HttpClient client = HttpClient.newHttpClient();
        StringBuilder lastAnswer = new StringBuilder();
        Polling.waitUntil(
                TIMEOUT,
                () -> "the worker to accept the connector; " + lastAnswer,
                () -> client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .handle((response, failure) -> {
                            lastAnswer.replace(
                                    0, lastAnswer.length(), response == null ? failure.toString() : response.body());
                            return response != null && response.statusCode() / 100 == 2;
                        })
                        .join());
    }

    private static KafkaConsumer<String, String> createConsumer(KafkaProcesses kafka) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        kafka.getBootstrapServer(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(IntStream.range(0, 3)
                .mapToObj(partition -> new TopicPartition("ledger-events", partition))
                .toList());
        return consumer;
    }

    private void awaitEvents(KafkaConsumer<String, String> consumer, long eventCount) {
        Polling.waitUntil(TIMEOUT, () -> eventCount + " events after " + events.size(), () -> {
            receiveEvents(consumer);
            return events.size() >= eventCount;
        });
    }

    private void receiveEvents(KafkaConsumer<String, String> consumer) {
        consumer.poll(Duration.ofMillis(100))
                .forEach(record -> events.add(JsonMapper.shared().readTree(record.value())));
    }

    private static long countRecords(FencelogTransport transport) {
        return describeShards(transport).stream()
                .mapToLong(ShardDescription::endOffset)
                .sum();
    }

    private static List<ShardDescription> describeShards(FencelogTransport transport) {
        return Futures.collectShards(transport.getShardCount(), transport::describe)
                .join();
    }
}
