package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.PreparedAppend;
import io.fencelog.client.Subscription;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.ClusterInitializer;
import io.fencelog.server.FencelogServer;
import io.fencelog.server.ServerOptions;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.config.PortReservation;
import io.fencelog.server.metrics.NodeHealth;
import io.fencelog.server.service.NodeService;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real nodes of different clusters that all have the same {@code clusterId}. */
@Timeout(180)
class ClusterIdentityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private EmbeddedCluster cluster;
    private RequestId committedId;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = startWithSharedClusterId(3);
        try (FencelogClient client = connectClient(cluster)) {
            committedId = client.append(new byte[1], new byte[1]).join().requestId();
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void copyOnOtherPortsServesNobodyAndLeavesTheOriginalHealthy() throws Exception {
        NodeConfig original = cluster.getConfig().getNode(1);
        Path copiedDirectory = original.dataDirectory().resolveSibling("copy");
        cluster.stopNode(1);
        FileUtils.copyDirectory(original.dataDirectory().toFile(), copiedDirectory.toFile());
        cluster.startNode(1);

        try (PortReservation ports = PortReservation.reserveBlocks(1);
                FencelogServer copy = startServer(NodeConfig.of(1, ports.getEndpoints(), copiedDirectory))) {
            awaitProblem(copy.getService(), "this one is a copy");

            assertThatThrownBy(FencelogClient.builder()
                            .servers("127.0.0.1:" + ports.getEndpoints().clientPort())::connectTransport)
                    .hasMessageContaining("this one is a copy");
            HttpResponse<String> response = resolveOverHttp(
                    URI.create("http://127.0.0.1:" + ports.getEndpoints().httpPort()), getInstanceId(cluster));
            assertThat(response.body()).contains("UNAVAILABLE", "this one is a copy");
            assertCommitted(FencelogClient.builder().servers(cluster.getServers()));
            JsonClient.of(cluster, 2)
                    .callUntil(
                            "GET /v1/status",
                            "",
                            status -> status.body().get("healthy").asBoolean());
        }
    }

    @Test
    void nodesOfANewClusterRefuseADirectoryOfTheEarlierOne() throws Exception {
        String earlierId = getInstanceId(cluster);
        List.of(1, 2, 3).forEach(cluster::crashNode);
        cluster.wipeNode(1);
        cluster.wipeNode(2);
        ClusterInitializer.initialize(cluster.getConfig(), List.of(1, 2));
        cluster.startNode(3);
        cluster.startNode(1);
        awaitProblem(cluster.getService(1), "init was run again");
        cluster.startNode(2);
        awaitProblem(cluster.getService(2), "no cluster is founded while nodes [3]");
        cluster.crashNode(3);
        Path dataDirectory = cluster.getConfig().getNode(3).dataDirectory();
        Path earlierDirectory = Files.move(dataDirectory, dataDirectory.resolveSibling("earlier"));
        cluster.startNode(3);
        JsonClient.of(cluster, 1)
                .callUntil(
                        "GET /v1/shards/" + committedId.shard(),
                        "",
                        reply -> reply.body().has("endOffset"));
        cluster.crashNode(3);
        Files.move(dataDirectory, dataDirectory.resolveSibling("later"));
        Files.move(earlierDirectory, dataDirectory);
        JsonClient.of(cluster, 1)
                .callUntil(
                        "GET /v1/shards/" + committedId.shard(),
                        "",
                        reply -> reply.body().has("endOffset"));
        cluster.startNode(3);

        awaitProblem(cluster.getService(3), "belong to different clusters");
        JsonClient node = JsonClient.of(cluster, 1);
        assertThat(node.call("GET /v1/shards/" + committedId.shard())
                        .assertSuccess()
                        .get("endOffset")
                        .asLong())
                .isZero();
        node.callUntil(
                "GET /v1/cluster/status",
                "",
                status -> status.body().at("/nodes/2/error").asString("").contains(earlierId));
    }

    @Test
    void runningClientFailsOnceAMajorityOfItsNodesBelongsToAnotherInstance() throws Exception {
        try (FencelogClient client = connectClient(cluster)) {
            List<Integer> nodeIds = List.of(1, 2, 3);
            nodeIds.forEach(cluster::crashNode);
            Subscription subscription = client.subscribe(committedId.shard(), 0, page -> {});
            PreparedAppend prepared = client.prepare(new byte[1], new byte[1]);
            for (int nodeId : nodeIds) {
                cluster.wipeNode(nodeId);
            }
            ClusterInitializer.initialize(cluster.getConfig(), nodeIds);
            for (int nodeId : nodeIds) {
                cluster.startNode(nodeId);
            }
            cluster.awaitReady();

            for (CompletableFuture<?> call : List.of(
                    prepared.send(),
                    client.append(new byte[1], new byte[1], "payment"),
                    client.resolve(committedId),
                    subscription.getCompletion())) {
                assertThatThrownBy(call::join)
                        .cause()
                        .hasMessageContainingAll("another instance", getInstanceId(cluster))
                        .isInstanceOfSatisfying(
                                FencelogException.class,
                                failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_LOST));
            }
            assertThatThrownBy(() -> client.prepare(new byte[1], new byte[1])).hasMessageContaining("another instance");
        }
    }

    @Test
    void runningClientOutlastsOneNodeOfAnotherInstance() throws Exception {
        NodeConfig original = cluster.getConfig().getNode(1);
        NodeInfo address = original.toNodeInfo();
        NodeConfig node = NodeConfig.of(
                1,
                new Endpoints(address.host(), address.clientPort(), address.httpPort(), address.peerPort()),
                original.dataDirectory().resolveSibling("other"));
        ClusterConfig config =
                ClusterConfig.of("payments", 1, 1, cluster.getConfig().stateMachine(), List.of(node));
        try (FencelogClient client = connectClient(cluster)) {
            List.of(1, 2, 3).forEach(cluster::crashNode);
            ClusterInitializer.initialize(config, List.of(1));
            FencelogServer other = startServer(config, node);
            try (other) {
                assertThatThrownBy(client.resolve(committedId)::join)
                        .hasMessageContainingAll("UNAVAILABLE", "no node answered");
            }
            for (int nodeId : List.of(1, 2, 3)) {
                cluster.startNode(nodeId);
            }
            cluster.awaitReady();

            assertThat(client.resolve(committedId).join()).isInstanceOf(Committed.class);
        }
    }

    @Test
    void serversOfTwoClustersAreAnErrorUnlessTheInstanceIdSelectsOne() throws Exception {
        try (EmbeddedCluster other = startWithSharedClusterId(1)) {
            connectClient(other).close();
            ClientBuilder builder = FencelogClient.builder().servers(other.getServers(), cluster.getServers());

            for (int attempt = 0; attempt < 10; attempt++) {
                assertThatThrownBy(builder::connectTransport)
                        .hasMessageContainingAll("two clusters", getInstanceId(cluster), getInstanceId(other));
            }
            assertCommitted(builder.instanceId(getInstanceId(cluster)));

            HttpResponse<String> refusal = resolveOverHttp(other.getHttpUri(1), getInstanceId(cluster));
            assertThat(refusal.statusCode()).isEqualTo(400);
            assertThat(refusal.body()).contains(getInstanceId(cluster), getInstanceId(other));
            assertThat(resolveOverHttp(cluster.getHttpUri(1), getInstanceId(cluster))
                            .body())
                    .contains("committed");
            assertThat(resolveOverHttp(cluster.getHttpUri(1), "12").body()).contains("16 hexadecimal digits");
        }
    }

    @Test
    void nodeServesAtANewAddressOnceItIsRegistered() throws Exception {
        cluster.stopNode(3);
        try (PortReservation ports = PortReservation.reserveBlocks(1);
                FencelogServer moved = startServer(NodeConfig.of(
                        3, ports.getEndpoints(), cluster.getConfig().getNode(3).dataDirectory()))) {
            awaitProblem(moved.getService(), "fencelog node move");

            Endpoints address = ports.getEndpoints();
            JsonClient.of(cluster, 1)
                    .callWithCondition(
                            "POST /v1/nodes/3/move",
                            "{'host':'%s','clientPort':%d,'httpPort':%d,'peerPort':%d}"
                                    .formatted(
                                            address.host(),
                                            address.clientPort(),
                                            address.httpPort(),
                                            address.peerPort()))
                    .assertSuccess();

            Polling.waitUntil(
                    TIMEOUT,
                    () -> "node 3 to recover",
                    () -> NodeHealth.findProblems(moved.getService().getStatus())
                            .isEmpty());
            cluster.crashNode(2);
            assertCommitted(FencelogClient.builder().servers(cluster.getServer(1)));
        }
    }

    @Test
    void unregisteredNodeIsNotReady() throws Exception {
        JsonClient added = JsonClient.of(cluster, cluster.startNewNode().id());

        added.callUntil(
                "GET /v1/status", "", status -> status.body().get("healthy").asBoolean());

        assertThat(added.sendOnce("GET /readyz", "").join().body().toString())
                .contains("UNAVAILABLE", "does not list this node");
    }

    @Test
    void moveOfANodeThatTheMajorityNeedsIsRefused() throws Exception {
        long version = JsonClient.of(cluster, 1)
                .call("GET /v1/cluster")
                .assertSuccess()
                .get("version")
                .asLong();
        cluster.crashNode(3);

        // A move without the check would get CONFLICT for this version.
        String error = JsonClient.of(cluster, 1)
                .call(
                        "POST /v1/nodes/2/move?expectedVersion=" + (version + 100),
                        "{'host':'127.0.0.1','clientPort':1,'httpPort':2,'peerPort':3}")
                .body()
                .get("error")
                .asString();

        assertThat(error).isEqualTo("REFUSED");
    }

    @Test
    void movedNodeIsNeitherLeaderNorHealthyVoterUntilItRestarts() throws Exception {
        try (PortReservation ports = PortReservation.reserveBlocks(1)) {
            assertThat(moveToClosedPorts(2, ports.getBasePort() + 1)).isEmpty();
            cluster.crashNode(1);
            cluster.startNode(1);

            for (int shard = 0; shard < cluster.getConfig().shards(); shard++) {
                JsonClient.of(cluster, 1)
                        .callUntil(
                                "GET /v1/shards/" + shard,
                                "",
                                reply -> reply.body().has("endOffset"));
            }
            awaitProblem(cluster.getService(2), "restart it at its new address");
            assertThat(moveToClosedPorts(3, ports.getBasePort() + 3)).isEqualTo("REFUSED");
        }
    }

    /** Returns the error code, or an empty string. */
    private String moveToClosedPorts(int nodeId, int firstPort) throws Exception {
        String address = "{'host':'127.0.0.1','clientPort':%d,'httpPort':%d,'peerPort':%d}"
                .formatted(
                        firstPort,
                        cluster.getConfig().getNode(nodeId).advertised().httpPort(),
                        firstPort + 1);
        return JsonClient.of(cluster, 3)
                .callWithCondition("POST /v1/nodes/" + nodeId + "/move", address)
                .body()
                .path("error")
                .asString("");
    }

    @Test
    void onlyNodeOfAClusterRegistersItsNewAddress() throws Exception {
        try (EmbeddedCluster single = startWithSharedClusterId(1);
                PortReservation ports = PortReservation.reserveBlocks(1)) {
            single.crashNode(1);
            NodeConfig node = NodeConfig.of(
                    1, ports.getEndpoints(), single.getConfig().getNode(1).dataDirectory());

            try (FencelogServer moved = startServer(single.getConfig().withNodes(List.of(node)), node)) {
                Polling.waitUntil(
                        TIMEOUT,
                        () -> "the new address",
                        () -> moved.getService()
                                .getStatus()
                                .node()
                                .metadata()
                                .nodes()
                                .equals(List.of(node.toNodeInfo())));
            }
        }
    }

    private static EmbeddedCluster startWithSharedClusterId(int nodeCount) throws IOException {
        return EmbeddedCluster.builder()
                .nodes(nodeCount)
                .configure(config -> ClusterConfig.of(
                        "payments", config.shards(), config.replicas(), config.stateMachine(), config.nodes()))
                .start();
    }

    private FencelogServer startServer(NodeConfig node) throws IOException {
        ClusterConfig config = cluster.getConfig();
        return startServer(
                config.withNodes(config.nodes().stream()
                        .map(other -> other.id() == node.id() ? node : other)
                        .toList()),
                node);
    }

    private static FencelogServer startServer(ClusterConfig config, NodeConfig node) throws IOException {
        return FencelogServer.start(
                config, node, new ServerOptions(64 << 20, Throwable::printStackTrace, reply -> true));
    }

    private static FencelogClient connectClient(EmbeddedCluster target) {
        return FencelogClient.builder()
                .servers(target.getServers())
                .clientId("engine")
                .connect();
    }

    private static String getInstanceId(EmbeddedCluster target) throws InterruptedException {
        return JsonClient.of(target, 1)
                .call("GET /v1/status")
                .assertSuccess()
                .get("instanceId")
                .asString();
    }

    private HttpResponse<String> resolveOverHttp(URI baseUri, String instanceId) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(baseUri.resolve("/v1/resolve"))
                .header("Fencelog-Instance-Id", instanceId)
                .POST(HttpRequest.BodyPublishers.ofString("{\"requestId\":\"" + committedId + "\"}"))
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }

    private void assertCommitted(ClientBuilder builder) {
        try (FencelogTransport transport = builder.deadline(TIMEOUT).connectTransport()) {
            assertThat(transport.resolve(committedId).join()).isInstanceOf(Committed.class);
        }
    }

    private static void awaitProblem(NodeService node, String text) {
        Polling.waitUntil(
                TIMEOUT,
                () -> text + " in " + node.getStatus().node().problems(),
                () -> node.getStatus().node().problems().toString().contains(text));
    }
}
