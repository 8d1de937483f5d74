package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.FencelogServer;
import io.fencelog.server.ServerOptions;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ServerStartupTest {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final ServerOptions options = new ServerOptions(64 << 20, fatalError::complete, reply -> true);

    @TempDir
    Path directory;

    private NodeConfig node;
    private ClusterConfig config;

    @BeforeEach
    void createConfig() throws IOException {
        node = NodeConfig.of(1, PortReservation.reserveBlocks(1).getEndpoints(), directory.resolve("data"));
        config = ClusterConfig.of("first", 1, 1, "log", List.of(node));
    }

    @Test
    void namesThePortInUseAndReleasesEverything() throws IOException {
        ClusterInitializer.initialize(config, ClusterInitializer.findLocalNodes(config));
        Endpoints ports = node.listen();
        for (var port : Map.of(
                        "clientPort", ports.clientPort(), "httpPort", ports.httpPort(), "peerPort", ports.peerPort())
                .entrySet()) {
            try (ServerSocket socket = new ServerSocket(port.getValue(), 1, InetAddress.getLoopbackAddress())) {
                assertStartFails(config, node, port.getKey(), String.valueOf(socket.getLocalPort()), "in use");
            }
        }
        FencelogServer.start(config, node, options).crash();
        assertThat(fatalError).isNotDone();
    }

    @Test
    void refusesLockedDirectory() throws IOException {
        FencelogServer running = FencelogServer.start(config, node, options);
        assertStartFails(
                config, node.withListen(PortReservation.reserveBlocks(1).getEndpoints()), "is locked");
        running.crash();
    }

    @Test
    void refusesDirectoryOfAnotherClusterOrStateMachine() throws IOException {
        ClusterInitializer.initialize(config, List.of(1));
        assertStartFails(ClusterConfig.of("second", 1, 1, "log", List.of(node)), node, "first", "second");
        assertStartFails(
                ClusterConfig.of("first", 1, 1, "ledger", List.of(node)), node, "created with stateMachine=log");
    }

    /** Node 3 has no other source for the entry. Without an answer, it would await each start of node 1. */
    @Test
    void nodeWithAWrongConfigurationAnswersItsPeersBeforeItFails() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder().shards(1).start()) {
            cluster.crashNode(3);
            try (FencelogClient client = FencelogClient.builder()
                    .servers(cluster.getServers())
                    .clientId("writer")
                    .connect()) {
                client.append(new byte[] {1}, new byte[] {2}).join();
            }
            cluster.crashNode(1);
            cluster.crashNode(2);
            cluster.startNode(3);
            long staleIndex = getLastIndex(cluster, 3);
            ClusterConfig valid = cluster.getConfig();
            ClusterConfig wrong = ClusterConfig.of(valid.clusterId(), 2, 3, "log", valid.nodes());

            Polling.waitUntil(Duration.ofSeconds(20), () -> "node 3 to copy the log of node 1", () -> {
                assertStartFails(wrong, wrong.getNode(1), "the configuration has stateMachine=log and shards=2");
                return getLastIndex(cluster, 3) > staleIndex;
            });
        }
    }

    @Test
    void refusesPlainListenerOutsideLoopback() {
        Endpoints ports = node.listen();
        NodeConfig exposed =
                node.withListen(new Endpoints("0.0.0.0", ports.clientPort(), ports.httpPort(), ports.peerPort()));
        assertStartFails(config, exposed, "host=0.0.0.0", "configure tls", "insecure: true");
        assertThat(node.dataDirectory()).doesNotExist();
    }

    @Test
    void initRefusesUsedDirectoryAndRunningCluster() throws IOException {
        NodeConfig second =
                NodeConfig.of(2, PortReservation.reserveBlocks(1).getEndpoints(), directory.resolve("second"));
        ClusterConfig twoNodes = config.withNodes(List.of(node, second));
        ClusterInitializer.initialize(twoNodes, List.of(1));
        assertThatThrownBy(() -> ClusterInitializer.initialize(twoNodes, List.of(2, 1)))
                .hasMessageContaining("already exists");
        FencelogServer running = FencelogServer.start(twoNodes, node, options);
        assertThatThrownBy(() -> ClusterInitializer.initialize(twoNodes, List.of(2)))
                .hasMessageContaining("node 1 already runs clusterId=first");
        running.crash();
        assertThat(second.dataDirectory()).doesNotExist();
    }

    @Test
    void exceptionInsideTheNodeReachesTheFatalErrorHandler() throws IOException {
        ClusterInitializer.initialize(config, List.of(1));
        RuntimeException failure = new IllegalStateException("injected");
        FencelogServer server =
                FencelogServer.start(config, node, new ServerOptions(64 << 20, fatalError::complete, reply -> {
                    throw failure;
                }));
        try (FencelogTransport transport =
                createClientBuilder().deadline(Duration.ofSeconds(5)).connectTransport()) {
            transport.describe(0);
            assertThat(fatalError.join()).isSameAs(failure);
        }
        server.crash();
    }

    @Test
    void runsStateMachineFromTheUsersJar() throws IOException {
        ClusterConfig withoutJar = ClusterConfig.of("first", 1, 1, "EchoMachine", List.of(node));
        assertStartFails(withoutJar, node, "stateMachine=EchoMachine", "ClassNotFoundException");
        ClusterConfig withJar = withoutJar.withStateMachineJar(buildEchoMachineJar());
        ClusterInitializer.initialize(withJar, List.of(1));
        FencelogServer server = FencelogServer.start(withJar, node, options);
        try (FencelogTransport transport = createClientBuilder().connectTransport()) {
            assertThat(transport.query(0, new byte[] {42}).join()).containsExactly(42);
        }
        server.crash();
    }

    private static long getLastIndex(EmbeddedCluster cluster, int nodeId) {
        return cluster.getService(nodeId).getStatus().node().replicas().stream()
                .filter(replica -> replica.shard() == 0)
                .findFirst()
                .orElseThrow()
                .log()
                .lastIndex();
    }

    private Path buildEchoMachineJar() throws IOException {
        Path source = Files.writeString(directory.resolve("EchoMachine.java"), """
                public class EchoMachine implements io.fencelog.api.StateMachine {
                    public byte[] apply(io.fencelog.api.RecordView record) { return new byte[0]; }
                    public byte[] query(byte[] query) { return query; }
                    public Snapshot snapshot() { return output -> {}; }
                    public void restore(java.io.InputStream input) {}
                }
                """);
        Path jar = directory.resolve("machine.jar");
        runTool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
        runTool("jar", "cf", jar.toString(), "-C", directory.toString(), "EchoMachine.class");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    private ClientBuilder createClientBuilder() {
        return FencelogClient.builder()
                .servers(node.advertised().host() + ":" + node.advertised().clientPort());
    }

    private void assertStartFails(ClusterConfig clusterConfig, NodeConfig nodeConfig, String... expectedTexts) {
        assertThatThrownBy(() -> FencelogServer.start(clusterConfig, nodeConfig, options))
                .isInstanceOfAny(IOException.class, IllegalArgumentException.class)
                .hasMessageContainingAll(expectedTexts);
    }
}
