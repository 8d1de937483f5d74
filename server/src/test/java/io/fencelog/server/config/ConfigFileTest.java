package io.fencelog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
    private static final String MINIMAL = """
            clusterId: 007
            shards: 4
            replicas: 1
            stateMachine: log
            nodes:
              - id: 1
                dataDirectory: data
            """;

    @TempDir
    Path directory;

    @Test
    void appliesDefaultsAndResolvesRelativePaths() throws IOException {
        NodeConfig node = NodeConfig.of(1, new Endpoints("127.0.0.1", 7410, 7411, 7412), directory.resolve("data"));
        assertThat(loadText(MINIMAL)).isEqualTo(ClusterConfig.of("007", 4, 1, "log", List.of(node)));
    }

    @Test
    void readsByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
        assertThat(loadText("\uFEFF\r\n" + MINIMAL.replace("\n", "\r\n\r\n"))).isEqualTo(loadText(MINIMAL));
    }

    @Test
    void savesAndLoadsEverySetting() throws IOException {
        TlsFiles tls =
                new TlsFiles(directory.resolve("ca.pem"), Path.of("/etc/a b: #c.pem"), directory.resolve("~key"));
        NodeConfig node = new NodeConfig(
                7,
                new Endpoints("::1", 1, 2, 3),
                new Endpoints("0.0.0.0", 4, 5, 6),
                "true",
                "db1",
                directory.resolve("d"),
                tls,
                8);
        ClusterConfig config = ClusterConfig.of("null", 3, 1, "com.example.Machine", List.of(node))
                .withStateMachineJar(directory.resolve("machine.jar"))
                .withInsecure(true)
                .withFaultInjection(true)
                .withLimit(Limit.MAX_CONNECTIONS, 9)
                .withTuning(TuningKey.LOG_CACHE_BYTES, 1L << 33);
        Path file = directory.resolve("saved.yaml");
        ConfigFile.save(config, file);
        assertThat(ConfigFile.load(file)).isEqualTo(config);
        assertThat(config.createTuning(1 << 30).logCacheBytes()).isEqualTo(1L << 33);
    }

    @Test
    void loadsDeploymentExample() throws IOException {
        assertThat(ConfigFile.load(Path.of("../deploy/fencelog.yaml")).nodes())
                .hasSize(5)
                .allMatch(node -> node.tls() != null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shards: 4   | shard: 4                          | line 2: unknown key "shard"
            shards: 4   | shards: four                      | line 2: shards="four" is not a 64-bit decimal integer
            shards: 4   | shards: 4294967300                | line 2: shards=4294967300 is outside the 32-bit
            shards: 4   | shards: 5000                      | shards=5000 exceeds the limit of 4096
            shards: 4   | shards:                           | shards is required
            shards: 4   | shards: [4]                       | line 2: shards must be a scalar value
            shards: 4   | shards: [4                        | line 2
            shards: 4   | shards: 4;shards: 5               | line 3: duplicate key shards
            shards: 4   | shards: 4;insecure: no            | insecure="no" is not true or false
            shards: 4   | shards: 4;tls: {ca: ca.pem}       | line 3: certificate is required
            shards: 4   | shards: 4;limits: {maxJsonDepth: 1} | limits.maxJsonDepth=1 is below the minimum of 2
            replicas: 1 | replicas: 3                       | replicas=3 exceeds the node count of 1
            id: 1       | id: 1;    peerPort: 70000         | line 6: peerPort=70000 exceeds the limit of 65535
            id: 1       | id: 1;    peerPort: 7410          | address 127.0.0.1:7410 is used twice
            id: 1       | id: 1;    host: localhost:7410    | host="localhost:7410" is not a host name
            """)
    void namesTheCauseOfAnInvalidFile(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> loadText(MINIMAL.replace(original, replacement.replace(';', '\n'))))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("cluster.yaml", expectedMessage);
    }

    private ClusterConfig loadText(String text) throws IOException {
        return ConfigFile.load(Files.writeString(directory.resolve("cluster.yaml"), text));
    }
}
