package io.fencelog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.LogRecord;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.admin.ClusterAdmin;
import io.fencelog.node.membership.ChangePlan;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.server.config.TuningKey;
import io.fencelog.server.status.StatusClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs each procedure against real servers while a client that knows only the original addresses appends. */
@Timeout(180)
class AdministrationTest {
    private static final byte[] KEY = {1};

    private final ClusterWatcher watcher =
            new ClusterWatcher(new StatusClient(null, Duration.ofSeconds(5)), Duration.ofSeconds(60), line -> {});
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor();
    private final AtomicBoolean writing = new AtomicBoolean(true);
    private EmbeddedCluster cluster;
    private FencelogClient client;
    private ClusterAdmin admin;
    private NodeChanges changes;
    private CompletableFuture<Long> appendedCount;

    @BeforeEach
    void startClusterAndWriter() throws IOException {
        cluster = EmbeddedCluster.builder()
                .configure(config -> config.withTuning(TuningKey.WARM_UP_MILLIS, 200))
                .start();
        client = FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("writer")
                .deadline(Duration.ofSeconds(30))
                .connect();
        admin = new ClusterAdmin(client);
        changes = new NodeChanges(admin, watcher);
        appendedCount = CompletableFuture.supplyAsync(this::appendUntilStopped, writerThread);
    }

    @AfterEach
    void checkEveryAppendCommittedOnce() throws IOException {
        try {
            writing.set(false);
            appendAt(appendedCount.join());
        } finally {
            writerThread.shutdown();
            client.close();
            cluster.close();
        }
    }

    @Test
    void replacesEveryNodeIncludingAFailedOne() throws Exception {
        Committed first = (Committed)
                client.append(findKeyOfOtherShard(), new byte[] {42}).join();
        cluster.crashNode(1);
        changes.replaceNode(1, cluster.startNewNode().toNodeInfo());
        changes.removeNodes(List.of(1));
        NodeInfo fifth = cluster.startNewNode().toNodeInfo();
        admin.replaceNode(2, fifth).join(); // The first step alone, as after an interrupted command.
        changes.replaceNode(2, fifth);
        changes.removeNodes(List.of(2));
        cluster.crashNode(2);
        changes.replaceNode(3, cluster.startNewNode().toNodeInfo());
        changes.removeNodes(List.of(3));
        cluster.crashNode(3);

        assertThat(changes.readMetadata().nodes()).extracting(NodeInfo::id).containsExactly(4, 5, 6);
        assertThat(admin.readMembership(0).join().voters()).containsExactlyInAnyOrder(4, 5, 6);
        assertThat(client.read(first.requestId().shard(), 0, 10).join().records())
                .extracting(LogRecord::requestId)
                .containsExactly(first.requestId());
    }

    @Test
    void moveCorrectsHttpPortsAtWhichNoNodeAnswers() throws Exception {
        List<NodeInfo> nodes = changes.readMetadata().nodes();
        for (NodeInfo node : nodes) {
            NodeInfo spare = cluster.startNewNode().toNodeInfo();
            admin.moveNode(new NodeInfo(
                            node.id(),
                            node.host(),
                            node.clientPort(),
                            spare.httpPort(),
                            node.peerPort(),
                            node.zone(),
                            false))
                    .join();
        }
        List.of(4, 5, 6).forEach(cluster::crashNode);

        for (NodeInfo node : nodes) {
            changes.moveNode(node);
        }

        assertThat(changes.readMetadata().nodes()).isEqualTo(nodes);
    }

    @Test
    void moveRefusesAnotherZone() {
        NodeInfo node = changes.readMetadata().nodes().get(0);
        NodeInfo target = new NodeInfo(
                node.id(), node.host(), node.clientPort(), node.httpPort(), node.peerPort(), "other", false);

        assertThatThrownBy(() -> changes.moveNode(target)).hasMessageContaining("to zone='other'");
        assertThatThrownBy(admin.moveNode(target)::join).hasMessageContaining("to zone='other'");
    }

    @Test
    void serverRefusesToMoveANodeOfTheLastMajority() {
        NodeInfo node = changes.readMetadata().findNode(2).orElseThrow();
        NodeInfo target =
                new NodeInfo(2, "localhost", node.clientPort(), node.httpPort(), node.peerPort(), node.zone(), false);
        cluster.crashNode(3);

        assertThatThrownBy(() -> admin.moveNode(target).join()).hasMessageContaining("cannot move node 2");

        assertThat(changes.readMetadata().nodes()).contains(node);
    }

    @Test
    void addsAndRemovesSeveralNodesInOneChangeThatFollowsItsPlan() throws Exception {
        NodeInfo[] added = {
            cluster.startNewNode().toNodeInfo(),
            cluster.startNewNode().toNodeInfo(),
            cluster.startNewNode().toNodeInfo()
        };
        ClusterMetadata before = changes.readMetadata();
        ChangePlan plan = changes.planChange(List.of(added), List.of());
        assertThat(changes.readMetadata().nodes()).isEqualTo(before.nodes());

        addNodes(added);

        ClusterMetadata after = changes.readMetadata();
        assertThat(plan.listMoves())
                .isNotEmpty()
                .allSatisfy(move -> assertThat(after.getPlacement(move.shard()))
                        .containsAll(move.to())
                        .doesNotContainAnyElementsOf(move.from()));

        changes.removeNodes(List.of(1, 2, 3));

        assertThat(admin.readMembership(0).join().voters()).containsExactlyInAnyOrder(4, 5, 6);
        assertThat(watcher.fetchReports(before.nodes()))
                .as("the removed nodes, which still run")
                .hasSize(3)
                .allSatisfy(report -> assertThat(report.streamReplicas()).isEmpty());
    }

    @Test
    void additionEndsAlthoughALaterChangeTakesItsReplicas() throws Exception {
        NodeInfo fourth = cluster.startNewNode().toNodeInfo();
        changes.addNodes(List.of(fourth));
        changes.drainNodes(List.of(1));
        ClusterMetadata outdated = changes.readMetadata();
        addNodes(
                cluster.startNewNode().toNodeInfo(),
                cluster.startNewNode().toNodeInfo(),
                cluster.startNewNode().toNodeInfo());
        changes.removeNodes(List.of(2));
        ClusterMetadata current = changes.readMetadata();
        assertThat(outdated.placement().keySet())
                .anyMatch(shard -> !current.getPlacement(shard).contains(4));

        watcher.awaitCondition("node 4 has joined", outdated, (checks, newest) -> checks.findJoinBlockers(4, newest));
    }

    @Test
    void refusesToMoveReplicasToAFailedNodeUnlessTheChangeRemovesItToo() throws Exception {
        addNodes(
                cluster.startNewNode().toNodeInfo(),
                cluster.startNewNode().toNodeInfo(),
                cluster.startNewNode().toNodeInfo());
        ChangePlan.Move move =
                changes.planChange(List.of(), List.of(6)).listMoves().get(0);
        int receiverId = move.to().get(0);
        cluster.crashNode(receiverId);

        assertThat(changes.planChange(List.of(), List.of(6)).findBlockers(Set.of()))
                .singleElement()
                .asString()
                .contains("node " + receiverId + " would receive", "does not answer");
        assertThat(changes.planChange(List.of(), List.of(6, receiverId)).findBlockers(Set.of()))
                .noneMatch(blocker -> blocker.contains("does not answer"));
    }

    @Test
    void drainedNodeCanBeAddedAgain() throws Exception {
        NodeInfo first = changes.readMetadata().nodes().get(0);
        addNodes(cluster.startNewNode().toNodeInfo());
        changes.drainNodes(List.of(1));
        assertThat(admin.findMemberShards(1).join()).isEmpty();

        addNodes(first);
        changes.removeNodes(List.of(4));

        assertThat(admin.findMemberShards(1).join()).containsExactly(-1, 0, 1);
    }

    @Test
    void refusesUnsafeChangesWithTheReason() throws IOException {
        ClusterMetadata metadata = changes.readMetadata();
        NodeInfo stopped = cluster.startNewNode().toNodeInfo();
        cluster.crashNode(stopped.id());

        assertThatThrownBy(() -> addNodes(stopped)).hasMessageContaining("does not answer");
        assertThatThrownBy(() -> changes.drainNodes(List.of(9)))
                .hasMessage("node=9 is not in the cluster; expected one of [1, 2, 3]");
        assertThatThrownBy(() -> admin.drainNode(1).join()).hasMessageContaining("add a node first");
        assertThatThrownBy(() -> admin.removeNode(1).join())
                .hasMessageContaining("still a member of shards [-1, 0, 1]");
        assertThatThrownBy(() -> admin.setSetting("retentionBytes", -1).join())
                .hasMessageContaining("retentionBytes=-1 is below the minimum of 0");
        cluster.crashNode(3);
        cluster.awaitReady();
        assertThatThrownBy(() -> changes.removeNodes(List.of(1)))
                .hasMessageContaining("would have 1 healthy voters; a majority is 2");
        assertThat(changes.readMetadata()).isEqualTo(metadata);
    }

    @Test
    void transferredLeaderSurvivesARollingRestart() throws Exception {
        int targetId = changes.readMetadata().getPlacement(0).get(2);
        admin.transferLeader(0, targetId).join();
        cluster.stopNode(2);

        List<Integer> restartedIds = new RollingRestart(watcher, node -> {
                    if (node.id() != 2) {
                        cluster.stopNode(node.id());
                    }
                    cluster.startNode(node.id());
                })
                .restartNodes(changes.readMetadata(), 1);

        assertThat(restartedIds).containsExactly(2, 1, 3);
        assertThat(cluster.awaitLeader(0)).isEqualTo(targetId);
    }

    @Test
    void rollingRestartWaitsForAProgramThatReturnsBeforeTheNodeStops() throws Exception {
        Queue<Integer> requestedIds = new ArrayDeque<>();
        ClusterWatcher restartingWatcher =
                new ClusterWatcher(new StatusClient(null, Duration.ofSeconds(5)), Duration.ofSeconds(60), line -> {
                    if (line.contains("its previous process still runs")) {
                        restartNode(requestedIds.remove());
                    }
                });

        List<Integer> restartedIds = new RollingRestart(restartingWatcher, node -> {
                    assertThat(requestedIds)
                            .as("the nodes that are still restarting")
                            .isEmpty();
                    requestedIds.add(node.id());
                })
                .restartNodes(changes.readMetadata(), 2);

        assertThat(restartedIds).containsExactly(2, 3);
        assertThat(requestedIds).isEmpty();
    }

    @Test
    void rollingRestartEndsAtAProgramThatRestartsNothing() {
        List<Integer> requestedIds = new ArrayList<>();
        RollingRestart restart = new RollingRestart(
                new ClusterWatcher(new StatusClient(null, Duration.ofSeconds(5)), Duration.ofSeconds(5), line -> {}),
                node -> requestedIds.add(node.id()));

        assertThatThrownBy(() -> restart.restartNodes(changes.readMetadata(), 1))
                .isInstanceOf(OperationException.class)
                .hasMessageContaining("node 1 has restarted: its previous process still runs");
        assertThat(requestedIds).containsExactly(1);
    }

    private void addNodes(NodeInfo... nodes) throws InterruptedException {
        changes.addNodes(List.of(nodes));
        changes.awaitJoined(Stream.of(nodes).map(NodeInfo::id).toList());
    }

    private void restartNode(int nodeId) {
        try {
            cluster.stopNode(nodeId);
            cluster.startNode(nodeId);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long appendUntilStopped() {
        long count = 0;
        while (writing.get()) {
            appendAt(count++);
        }
        return count;
    }

    private void appendAt(long expectedOffset) {
        assertThat(client.append(KEY, new byte[100]).join())
                .isInstanceOfSatisfying(
                        Committed.class,
                        committed -> assertThat(committed.offset()).isEqualTo(expectedOffset));
    }

    private byte[] findKeyOfOtherShard() {
        return IntStream.range(0, 100)
                .mapToObj(value -> new byte[] {(byte) value})
                .filter(key -> client.getShard(key) != client.getShard(KEY))
                .findFirst()
                .orElseThrow();
    }
}
