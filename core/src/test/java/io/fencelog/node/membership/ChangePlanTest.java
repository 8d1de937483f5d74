package io.fencelog.node.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.node.membership.NodeCapacity.ReplicaSize;
import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.protocol.admin.MetadataChange.ChangeNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes, two on each host, hold 20 of 40 shards each. A replica takes 100 bytes of state and 1,000 of disk. */
class ChangePlanTest {
    private static final long AMPLE_BYTES = 1 << 20;
    private static final ChangeNodes DRAIN = new ChangeNodes(1, List.of(), List.of(6));

    private final ClusterMetadata metadata = Placement.createInitial("test", 40, 3, "log", createNodes(1, 6));

    @Test
    void severalNodesJoinWithOnlyTheMovesToThem() {
        ChangeNodes change = new ChangeNodes(1, createNodes(7, 12), List.of());
        assertThat(MetadataChange.decode(change.encode())).isEqualTo(change);

        ChangePlan plan = new ChangePlan(metadata, change, observeNodes(12, AMPLE_BYTES, AMPLE_BYTES));

        assertThat(plan.findBlockers(Set.of())).isEmpty();
        assertThat(plan.listMoves())
                .filteredOn(move -> move.shard() >= 0)
                .flatMap(ChangePlan.Move::to)
                .hasSize(60)
                .allMatch(nodeId -> nodeId > 6);
        assertThat(plan.listUsages())
                .allSatisfy(usage -> assertThat(usage.diskBytes()).isEqualTo(10_000));
    }

    @Test
    void drainMustFitTheStateLimit() {
        // Node 5 shares the host of node 6, and so receives all of its replicas.
        assertThat(new ChangePlan(metadata, DRAIN, observeNodes(6, 4050, AMPLE_BYTES)).findBlockers(Set.of()))
                .isEmpty();
        assertThat(new ChangePlan(metadata, DRAIN, observeNodes(6, 4049, AMPLE_BYTES)).findBlockers(Set.of()))
                .containsExactly("node 5 would hold stateBytes=4050, above its limit of 4049; add nodes or heap first");
    }

    @Test
    void clusterAboveItsStateLimitCanReplaceANode() {
        MetadataChange change = new MetadataChange.ReplaceNode(1, 6, createNode(7, "host-2"));

        assertThat(new ChangePlan(metadata, change, observeNodes(7, 2000, AMPLE_BYTES)).findBlockers(Set.of()))
                .isEmpty();
    }

    @Test
    void nodesOnOneVolumeShareItsSpace() {
        ChangeNodes change = new ChangeNodes(1, createNodes(7, 8), List.of());

        // Each of the two new nodes receives 15 replicas.
        assertThat(new ChangePlan(metadata, change, observeNodes(8, AMPLE_BYTES, 30_000)).findBlockers(Set.of()))
                .isEmpty();
        assertThat(new ChangePlan(metadata, change, observeNodes(8, AMPLE_BYTES, 29_000)).findBlockers(Set.of()))
                .hasSize(2)
                .allMatch(blocker -> blocker.contains("would lack 1000 bytes of disk"));
    }

    @Test
    void receiverMustAnswerAndBeHealthy() {
        List<NodeObservation> nodes = observeNodes(6, AMPLE_BYTES, AMPLE_BYTES);
        NodeObservation fifth = nodes.remove(4);
        assertThat(new ChangePlan(metadata, DRAIN, nodes).findBlockers(Set.of()))
                .singleElement()
                .asString()
                .contains("node 5 would receive", "does not answer");

        nodes.add(new NodeObservation(5, Health.DEGRADED, 0, List.of(), List.of(), fifth.capacity()));
        assertThat(new ChangePlan(metadata, DRAIN, nodes).findBlockers(Set.of()))
                .singleElement()
                .asString()
                .contains("health=degraded");
    }

    @Test
    void zoneIsRequiredBesideAnotherNewNodeThatHasOne() {
        ChangeNodes change = new ChangeNodes(
                1, List.of(createNode(7, "a"), new NodeInfo(8, "b", 1, 2, 3, "zone", false)), List.of());

        assertThatThrownBy(() -> change.checkAddedNodes(metadata.nodes())).hasMessageContaining("nodeId=7 has no zone");
        assertThat(new ChangePlan(metadata, change, List.of()).findWarnings())
                .anyMatch(warning -> warning.contains("have no zone"));
    }

    private List<NodeObservation> observeNodes(int nodeCount, long maxStateBytes, long spareDiskBytes) {
        List<NodeObservation> nodes = new ArrayList<>();
        for (NodeInfo node : createNodes(1, nodeCount)) {
            List<ReplicaSize> sizes = IntStream.range(0, metadata.shardCount())
                    .filter(shard -> metadata.getPlacement(shard).contains(node.id()))
                    .mapToObj(shard -> new ReplicaSize(shard, 100, 1000))
                    .toList();
            nodes.add(new NodeObservation(
                    node.id(),
                    Health.NORMAL,
                    0,
                    List.of(),
                    List.of(),
                    new NodeCapacity(maxStateBytes, spareDiskBytes, 1, sizes)));
        }
        return nodes;
    }

    private static List<NodeInfo> createNodes(int firstId, int lastId) {
        return IntStream.rangeClosed(firstId, lastId)
                .mapToObj(nodeId -> createNode(nodeId, "host-" + (nodeId - 1) / 2))
                .toList();
    }

    private static NodeInfo createNode(int nodeId, String host) {
        return new NodeInfo(nodeId, host, 10 * nodeId, 10 * nodeId + 1, 10 * nodeId + 2, "", false);
    }
}
