package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.client.admin.ClusterAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault method directly follows the event that its node's published status does not show yet. */
@Timeout(180)
class EmbeddedFaultsTest {
    private static final byte[] KEY = {1};

    private EmbeddedCluster cluster;
    private FencelogTransport transport;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().shards(1).start();
        transport = FencelogClient.builder()
                .servers(cluster.getServers())
                .deadline(Duration.ofSeconds(30))
                .connectTransport();
    }

    @AfterEach
    void stopCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoversDirectlyAfterTheCrashOfAMajority(boolean leaderSurvives) throws Exception {
        int leaderId = cluster.awaitLeader(0);
        cluster.crashNode(leaderId % 3 + 1);
        cluster.crashNode(leaderSurvives ? (leaderId + 1) % 3 + 1 : leaderId);
        assertThat(cluster.recoverUnsafely()).isPositive();
    }

    @Test
    void awaitReadyWaitsForTheNodesThatReturnAfterARecovery() throws Exception {
        cluster.crashNode(2);
        cluster.crashNode(3);
        cluster.restartNode(1);
        cluster.recoverUnsafely();
        cluster.reconcileKeys();
        cluster.startNode(2);
        cluster.startNode(3);

        cluster.awaitReady();

        cluster.crashNode(1);
        assertThat(transport.append(KEY, KEY, "record-1").join()).isInstanceOf(Committed.class);
    }

    /** The preferred leader may take the shard back at any time, so the test compares terms instead of node IDs. */
    @Test
    void awaitLeaderReturnsNoLeaderFromBeforeATransfer() {
        for (int round = 0; round < 10; round++) {
            long term =
                    IntStream.rangeClosed(1, 3).mapToLong(this::getTerm).max().orElseThrow();
            int leaderId = cluster.awaitLeader(0);
            new ClusterAdmin(transport).transferLeader(0, leaderId % 3 + 1).join();
            assertThat(getTerm(cluster.awaitLeader(0))).isGreaterThan(term);
        }
    }

    private long getTerm(int nodeId) {
        return cluster.getService(nodeId).getStatus().node().replicas().stream()
                .filter(replica -> replica.shard() == 0)
                .findFirst()
                .orElseThrow()
                .term();
    }
}
