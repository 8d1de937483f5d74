package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.Outcome;
import io.fencelog.client.FencelogClient;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import io.fencelog.server.service.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EmbeddedClusterTest {
    private static final byte[] KEY = {1};

    private EmbeddedCluster cluster;
    private FencelogClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .shards(1)
                .configure(config -> config.withFaultInjection(true))
                .start();
        client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("test")
                .requestTimeout(Duration.ofMillis(500))
                .deadline(Duration.ofSeconds(30))
                .connect();
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void recordCommitsOnceAfterItsReplyIsDropped() {
        CompletableFuture<Void> dropped = cluster.dropNextCommitReply();
        assertThat(appendValue(1).duplicate()).isTrue();
        dropped.join();
        assertThat(readValues()).containsExactly(1);
    }

    @Test
    void recordsSurviveLeaderCrashAndRestartOfAllNodes() throws IOException {
        appendValue(1);
        int crashedNodeId = cluster.crashLeader(0);
        appendValue(2);
        assertThat(cluster.awaitLeader(0)).isNotEqualTo(crashedNodeId);
        cluster.startNode(crashedNodeId);
        IntStream.rangeClosed(1, 3).forEach(cluster::crashNode);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.restartNode(nodeId);
        }
        assertThat(readValues()).containsExactly(1, 2);
    }

    @Test
    void wipedNodeBecomesPartOfTheMajority() throws IOException {
        appendValue(1);
        cluster.crashNode(1);
        cluster.wipeNode(1);
        cluster.startNode(1);
        cluster.awaitReady();
        cluster.crashNode(2);
        appendValue(2);
        assertThat(readValues()).containsExactly(1, 2);
    }

    @Test
    void gracefulStopTransfersLeadershipFirst() {
        int leaderId = cluster.awaitLeader(0);
        NodeService service = cluster.getService(leaderId);
        cluster.stopNode(leaderId);
        assertThat(service.getStatus().phase()).isEqualTo(ServerStatus.Phase.STOPPING);
        assertThat(service.getStatus().node().replicas())
                .isNotEmpty()
                .noneMatch(replica -> replica.role() == ReplicaRole.LEADER);
        appendValue(1);
    }

    @Test
    void writesResumeWhileTheLeadersDiskHangsAndStatusShowsIt() throws Exception {
        int leaderId = cluster.awaitLeader(0);
        NodeService service = cluster.getService(leaderId);
        Path controlFile =
                Files.writeString(cluster.getConfig().getNode(leaderId).getDiskDelayFile(), "3600000\r\n");
        Polling.waitUntil(Duration.ofSeconds(30), () -> "status to show the stall", () -> {
            appendValue(1);
            return service.getStatus().node().diskLagMillis() > 1000;
        });
        Files.delete(controlFile);
        Polling.waitUntil(
                Duration.ofSeconds(30),
                () -> "the stall to end",
                () -> service.getStatus().node().diskLagMillis() < 1000);
    }

    @Test
    void boundsThePayloadsOfCallsThatWaitForAMajority() throws IOException {
        cluster.crashNode(2);
        cluster.crashNode(3);
        Request largeQuery = new Request.Query(new byte[512 << 10]);
        List<CompletableFuture<Reply>> replies =
                Stream.generate(CompletableFuture<Reply>::new).limit(1000).toList();
        replies.forEach(reply -> cluster.getService(1).call(0, largeQuery, Caller.UNAUTHENTICATED, reply::complete));
        List<Reply.Failure> failures =
                replies.stream().map(reply -> (Reply.Failure) reply.join()).toList();
        cluster.startNode(2);
        assertThat(failures).anyMatch(failure -> failure.code() == ErrorCode.OVERLOADED);
        appendValue(1);
    }

    private Committed appendValue(int value) {
        Outcome outcome = client.append(KEY, new byte[] {(byte) value}).join();
        assertThat(outcome).isInstanceOf(Committed.class);
        return (Committed) outcome;
    }

    private List<Integer> readValues() {
        return client.read(0, 0, 100).join().records().stream()
                .map(record -> (int) record.payload()[0])
                .toList();
    }
}
