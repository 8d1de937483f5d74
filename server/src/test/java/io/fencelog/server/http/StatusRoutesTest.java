package io.fencelog.server.http;

import static io.fencelog.server.status.TestStatuses.createReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Health;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.server.status.StatusReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusRoutesTest {
    private StubNodeService node;
    private RawHttpConnection connection;

    @BeforeEach
    void startNode() throws IOException {
        node = new StubNodeService(Map.of());
        connection = node.openConnection();
    }

    @AfterEach
    void checkThatNothingWaitedForTheNode() throws IOException {
        connection.close();
        node.close();
        assertThat(node.calls).isEmpty();
    }

    @Test
    void listsMetadataShardApartFromDataShards() throws IOException {
        List<ReplicaStatus> replicas =
                List.of(createReplica(-1, ReplicaRole.FOLLOWER, 2), createReplica(0, ReplicaRole.LEADER, 1));
        node.publishStatus(ServerStatus.Phase.RUNNING, 4, replicas);
        node.metrics.count(ReplicaMetrics.Event.ELECTIONS, 2);

        StatusReport report = fetchStatus();
        assertThat(report.healthy()).isTrue();
        assertThat(report.maxLoopLagMillis()).isEqualTo(4);
        assertThat(report.metadataShard()).isEqualTo(replicas.get(0));
        assertThat(report.shards()).containsExactly(replicas.get(1));
        assertThat(report.counters()).containsEntry(ReplicaMetrics.Event.ELECTIONS, 2L);
    }

    @ParameterizedTest
    @CsvSource({
        "RUNNING, 30000, 0, LEADER, 1, event loop lag of 30000 ms",
        "STARTING, 0, 0, LEADER, 1, the node is starting",
        "RUNNING, 0, 0, CANDIDATE, 0, shard 0: no leader",
        "RUNNING, 0, 0, RECOVERING, 2, shard 0: recovering",
        "RUNNING, 0, -1, CANDIDATE, 0, shard -1: no leader"
    })
    void reportsProblem(
            ServerStatus.Phase phase,
            long loopLagMillis,
            int shard,
            ReplicaRole role,
            int leader,
            String expectedProblem)
            throws IOException {
        node.publishStatus(phase, loopLagMillis, List.of(createReplica(shard, role, leader)));

        StatusReport report = fetchStatus();
        assertThat(report.healthy()).isFalse();
        assertThat(report.problems()).singleElement().asString().contains(expectedProblem);
        assertThat(connection.fetchResponse("GET /livez", "").status()).isEqualTo(200);
        assertThat(fetchMetrics()).contains("fencelog_healthy{cluster_id=\"test\",node=\"1\"} 0.0");
    }

    @Test
    void hidesConsumerNamesOnTheProbePort() throws IOException {
        node.publishStatus(ServerStatus.Phase.RUNNING, 0, List.of(createReplica(0, ReplicaRole.LEADER, 1)));

        try (RawHttpConnection probe =
                new RawHttpConnection(node.getNodeConfig().probePort())) {
            assertThat(probe.fetchResponse("GET /metrics", "").body())
                    .contains("fencelog_consumer_lag_records{consumer=")
                    .doesNotContain("billing");
        }
    }

    @Test
    void exportsCountersHistogramsAndConsumerLag() throws IOException {
        node.publishStatus(ServerStatus.Phase.RUNNING, 250, List.of(createReplica(0, ReplicaRole.LEADER, 1)));
        node.metrics.count(ReplicaMetrics.Event.NEVER_VERDICTS, 3);
        node.metrics.recordCommitLatency(1_000_000);
        node.metrics.recordCommitLatency(1_000_001);
        node.metrics.recordSyncLatency(60_000_000_000L);

        assertThat(fetchMetrics())
                .contains(
                        "fencelog_never_verdicts_total 3.0",
                        "fencelog_loop_lag_seconds 0.25",
                        "fencelog_call_budget_bytes{class=\"append\"} 4096.0",
                        "fencelog_call_queue_wait_seconds{class=\"append\"} 0.5",
                        "fencelog_commit_duration_seconds_bucket{le=\"0.001\"} 1",
                        "fencelog_commit_duration_seconds_bucket{le=\"0.002\"} 2",
                        "fencelog_fsync_duration_seconds_bucket{le=\"5.0\"} 0",
                        "fencelog_fsync_duration_seconds_sum 60.0",
                        "fencelog_consumer_lag_records{consumer=\"billing\",shard=\"0\"} 30.0");
    }

    @ParameterizedTest
    @CsvSource({"STARTING, 503", "UNREADY, 503", "DEGRADED, 200", "WARMING_UP, 200", "NORMAL, 200"})
    void readinessFollowsHealth(Health health, int expectedStatus) throws IOException {
        node.health = health;
        node.publishStatus(ServerStatus.Phase.RUNNING, 0, List.of());

        assertThat(connection.fetchResponse("GET /readyz", "").status()).isEqualTo(expectedStatus);
        assertThat(fetchStatus().health()).isEqualTo(health);
        assertThat(fetchStatus().healthy()).isEqualTo(expectedStatus == 200);
    }

    private StatusReport fetchStatus() throws IOException {
        return Response.JSON.readValue(
                connection.fetchResponse("GET /v1/status", "").body(), StatusReport.class);
    }

    private List<String> fetchMetrics() throws IOException {
        return connection.fetchResponse("GET /metrics", "").body().lines().toList();
    }
}
