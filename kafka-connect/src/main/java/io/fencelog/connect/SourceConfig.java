package io.fencelog.connect;

import io.fencelog.api.Limits;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerFeed;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;

/** The properties of a {@link LedgerSourceConnector}. */
final class SourceConfig extends AbstractConfig {
    static final String SERVERS = "fencelog.servers";
    static final String CLUSTER_ID = "fencelog.cluster.id";
    static final String CONSUMER = "fencelog.consumer";
    static final String CHECKPOINT_INTERVAL = "fencelog.checkpoint.interval.ms";
    static final String BATCH_SIZE = "fencelog.batch.size";
    static final String TOPIC = "topic";
    private static final List<String> TLS_FILES =
            List.of("fencelog.tls.ca", "fencelog.tls.certificate", "fencelog.tls.key");

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(SERVERS, ConfigDef.Type.LIST, Importance.HIGH, "The client addresses of some nodes, as HOST:PORT.")
            .define(
                    TOPIC,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    new ConfigDef.NonEmptyString(),
                    Importance.HIGH,
                    "The topic that receives the events.")
            .define(
                    CONSUMER,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    SourceConfig::checkConsumer,
                    Importance.HIGH,
                    "The consumer whose checkpoints keep undelivered events from being trimmed. Give each connector its own.")
            .define(CLUSTER_ID, ConfigDef.Type.STRING, null, Importance.MEDIUM, "Refuses a cluster with another ID.")
            .define(
                    TLS_FILES.get(0),
                    ConfigDef.Type.STRING,
                    null,
                    Importance.MEDIUM,
                    "The PEM file of the trusted authorities.")
            .define(
                    TLS_FILES.get(1),
                    ConfigDef.Type.STRING,
                    null,
                    Importance.MEDIUM,
                    "The PEM file of the connector's certificate.")
            .define(
                    TLS_FILES.get(2),
                    ConfigDef.Type.STRING,
                    null,
                    Importance.MEDIUM,
                    "The PEM file of its private key.")
            .define(
                    BATCH_SIZE,
                    ConfigDef.Type.INT,
                    LedgerFeed.MAX_LIMIT,
                    ConfigDef.Range.between(1, LedgerFeed.MAX_LIMIT),
                    Importance.LOW,
                    "The most events of one poll.")
            .define(
                    CHECKPOINT_INTERVAL,
                    ConfigDef.Type.INT,
                    10_000,
                    ConfigDef.Range.atLeast(0),
                    Importance.LOW,
                    "How often the checkpoints follow the offsets that Kafka has committed.");

    SourceConfig(Map<String, String> properties) {
        super(DEFINITION, properties);
    }

    /** Throws {@link ConfigException} or {@link IllegalArgumentException} for an invalid address or an incomplete set of TLS files. */
    ClientBuilder createClientBuilder() {
        ClientBuilder builder =
                FencelogClient.builder().servers(getList(SERVERS).toArray(String[]::new));
        Stream.ofNullable(getString(CLUSTER_ID)).forEach(builder::clusterId);
        List<Path> files = TLS_FILES.stream()
                .map(this::getString)
                .filter(Objects::nonNull)
                .map(Path::of)
                .toList();
        if (files.isEmpty()) {
            return builder;
        }
        if (files.size() < TLS_FILES.size()) {
            throw new ConfigException("expected all of " + TLS_FILES + ", or none");
        }
        return builder.tls(files.get(0), files.get(1), files.get(2));
    }

    private static void checkConsumer(String name, Object value) {
        try {
            Limits.checkName(name, Objects.toString(value, ""));
        } catch (IllegalArgumentException e) {
            throw new ConfigException(name, value, e.getMessage());
        }
    }
}
