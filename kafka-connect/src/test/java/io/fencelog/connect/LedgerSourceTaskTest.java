package io.fencelog.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of two shards, the accounts 1 to 3 are on shard 1, and 4 to 7 on shard 0. */
class LedgerSourceTaskTest {
    private final Map<Map<String, ?>, Map<String, Object>> committedOffsets = new HashMap<>();
    private final Map<String, String> properties = new HashMap<>(Map.of(
            SourceConfig.TOPIC, "events", SourceConfig.CONSUMER, "kafka", SourceConfig.CHECKPOINT_INTERVAL, "0"));

    private EmbeddedCluster cluster;
    private FencelogTransport transport;
    private KeyedLedgerClient ledger;
    private LedgerSourceTask task = new LedgerSourceTask();

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(2)
                .stateMachine("ledger")
                .start();
        transport = FencelogClient.builder().servers(cluster.getServers()).connectTransport();
        ledger = new KeyedLedgerClient(transport);
        properties.put(SourceConfig.SERVERS, cluster.getServers());
    }

    @AfterEach
    void closeCluster() throws IOException {
        task.stop();
        transport.close();
        cluster.close();
    }

    @Test
    void schemaHasEveryFieldOfEveryOperation() throws InterruptedException {
        ledger.deposit("funding", 1, 1000, new byte[] {7}).join();
        ledger.transferAndCredit("plain", 1, 4, 10).join();
        ledger.changeAccountSettings("limit", 1, 500L, false, "EUR").join();
        ledger.placeHold("hold", 1, 100, Duration.ofDays(1), "EUR").join();
        LedgerOutcome capture = ledger.captureHold("capture", 1, "hold", List.of(new Leg(4, 9), new Leg(2, 1)), "EUR")
                .join();
        ledger.postCredit((LedgerOutcome.Posted) capture).join();
        long nowMillis = System.currentTimeMillis();
        ledger.withCreatedAtMillis(nowMillis)
                .voidHold("void", 1, "absent", nowMillis)
                .join();
        ledger.withdraw("cash", 1, 5, null).join();
        transport.append(Accounts.getKey(1), new byte[] {99}, "garbage").join();

        List<SourceRecord> records = restartAndPoll();

        assertThat(records).hasSize(10).allSatisfy(record -> ((Struct) record.value()).validate());
        assertThat(EventStructs.SCHEMA.fields())
                .allMatch(field -> records.stream().anyMatch(record -> ((Struct) record.value()).get(field) != null));
        assertThat(records)
                .filteredOn(record -> "4".equals(record.key()))
                .map(record -> ((Struct) record.value()).get("idempotencyKey"))
                .containsExactly("plain", "capture");
    }

    @Test
    void repeatsAndRetainsWhatKafkaHasNotCommitted() throws InterruptedException {
        ledger.deposit("first", 1, 1).join();
        ledger.deposit("second", 1, 1).join();
        SourceRecord first = restartAndPoll().get(0);
        committedOffsets.put(first.sourcePartition(), Map.copyOf(first.sourceOffset()));

        assertThat(task.poll()).isEmpty();

        assertThat(transport.trim(1, 2).join().trimOffset()).isEqualTo(1);
        assertThat(restartAndPoll())
                .map(record -> ((Struct) record.value()).get("idempotencyKey"))
                .containsExactly("second");
    }

    @Test
    void failsAtAGapAndNamesTheOffsetAfterIt() throws InterruptedException {
        ledger.deposit("first", 1, 1).join();
        transport.trim(1, 1).join();
        committedOffsets.put(Map.of("shard", 1), Map.of("nextOffset", 0L, "generation", 0L));

        assertThatThrownBy(this::restartAndPoll)
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContainingAll("OFFSET_TRIMMED", "{shard=1}", "nextOffset=1");
    }

    @Test
    void refusesInvalidPropertiesAndOffsets() {
        assertThatThrownBy(() -> new LedgerSourceConnector()
                        .alterOffsets(properties, Map.of(Map.of("shard", 1), Map.of("nextOffset", "1"))))
                .hasMessageContaining("nextOffset of");
        properties.put("fencelog.tls.ca", "ca.pem");
        assertThatThrownBy(this::restartAndPoll)
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("fencelog.tls.key");
        properties.put(SourceConfig.CONSUMER, "a b");
        assertThatThrownBy(this::restartAndPoll)
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(SourceConfig.CONSUMER);
    }

    private List<SourceRecord> restartAndPoll() throws InterruptedException {
        task.stop();
        task = new LedgerSourceTask();
        task.initialize(new Context());
        task.start(properties);
        return task.poll();
    }

    private final class Context implements SourceTaskContext, OffsetStorageReader {
        @Override
        public Map<String, String> configs() {
            return properties;
        }

        @Override
        public OffsetStorageReader offsetStorageReader() {
            return this;
        }

        @Override
        public PluginMetrics pluginMetrics() {
            throw new UnsupportedOperationException("the task has no metrics");
        }

        @Override
        public <T> Map<String, Object> offset(Map<String, T> partition) {
            return committedOffsets.get(partition);
        }

        @Override
        public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> partitions) {
            Map<Map<String, T>, Map<String, Object>> offsets = new HashMap<>();
            partitions.forEach(partition ->
                    Optional.ofNullable(offset(partition)).ifPresent(found -> offsets.put(partition, found)));
            return offsets;
        }
    }
}
