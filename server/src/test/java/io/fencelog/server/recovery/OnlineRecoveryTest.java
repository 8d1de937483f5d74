package io.fencelog.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fencelog.node.generation.GenerationPlanner;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.status.ExpectedCluster;
import io.fencelog.server.status.StatusClient;
import io.fencelog.server.status.TestStatuses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The nodes are stubs with a fixed status, in which node 1 leads shard 0 and node 4 is its learner. */
class OnlineRecoveryTest {
    private static final ReplicaStatus LEADER = TestStatuses.createReplica(0, ReplicaRole.LEADER, 1);

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<NodeInfo> nodes = new ArrayList<>();
    private final List<String> requestBodies = new CopyOnWriteArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void lostNodeThatDoesNotAnswerIsQueriedOnce() throws Exception {
        startNode(1, 200, createStatus(1, false));
        AtomicInteger requestCount = startNode(2, 503, Map.of());

        recoverShard(Set.of(2, 3, 4));

        assertThat(requestCount).hasValue(1);
    }

    @Test
    void requestExpiresOneTimeoutAfterTheTimeOfTheNode() throws Exception {
        startNode(1, 200, createStatus(1, false));

        recoverShard(Set.of(2, 3, 4));

        assertThat(requestBodies).anyMatch(body -> body.contains("\"deadlineMillis\":60005"));
    }

    @Test
    void commandDoesNotWaitForALearnerWithAFullDisk() throws Exception {
        startNode(1, 200, createStatus(1, false));
        startNode(4, 200, createStatus(4, true));

        recoverShard(Set.of(2, 3));
    }

    /** Its timeout of 0 makes the command fail if it has to wait. */
    private void recoverShard(Set<Integer> lostNodeIds) throws IOException, InterruptedException {
        OnlineRecovery recovery = new OnlineRecovery(
                new StatusClient(null, Duration.ofMinutes(1)),
                new ExpectedCluster("stubs", null),
                nodes,
                Duration.ZERO,
                line -> {});
        GenerationPlanner.Plan plan = recovery.createPlan(new GenerationPlanner.Decision(Set.of(), lostNodeIds, false));
        assertThat(plan.chosen()).hasSize(1);
        // The status has generation 0.
        recovery.executePlan(
                new GenerationPlanner.Plan(0, 0, false, plan.chosen(), plan.keptIndexByShard(), List.of()));
    }

    private static Map<String, Object> createStatus(int nodeId, boolean isDiskFull) {
        return Map.ofEntries(
                Map.entry("node", nodeId),
                Map.entry("wallMillis", 5),
                Map.entry("phase", "running"),
                Map.entry("clusterId", "stubs"),
                Map.entry("nodes", List.of()),
                Map.entry("placement", Map.of(0, List.of(1, 2, 3, 4))),
                Map.entry("shards", nodeId == LEADER.leader() ? List.of(LEADER) : List.of()),
                Map.entry("diskFull", isDiskFull));
    }

    /** Returns the count of the node's requests. */
    private AtomicInteger startNode(int nodeId, int statusCode, Map<String, Object> status) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        byte[] body = JsonMapper.shared().writeValueAsBytes(status);
        InetAddress address = InetAddress.getLoopbackAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(address, 0), 0);
        server.createContext("/", exchange -> {
            requestCount.incrementAndGet();
            requestBodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            exchange.sendResponseHeaders(statusCode, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        servers.add(server);
        nodes.add(new NodeInfo(
                nodeId, address.getHostAddress(), 1, server.getAddress().getPort(), 2, "", false));
        return requestCount;
    }
}
