package io.fencelog.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @ParameterizedTest
    @CsvSource({"5,40,5", "200,40,5", "15,40,5", "7,400,5", "4,3,3", "1,2,1", "6,40,3"})
    void balancesReplicasAndLeaders(int nodeCount, int shardCount, int replicaCount) {
        ClusterMetadata metadata =
                Placement.createInitial("test", shardCount, replicaCount, "log", createNodes(nodeCount, 1, 1));

        assertThat(metadata.placement()).hasSize(shardCount + 1).containsKey(ClusterMetadata.METADATA_SHARD);
        assertThat(metadata.placement().values())
                .allSatisfy(
                        replicas -> assertThat(replicas).hasSize(replicaCount).doesNotHaveDuplicates());
        assertThat(getImbalance(metadata, 0, replicaCount)).isLessThanOrEqualTo(1);
        assertThat(getImbalance(metadata, 0, 1)).isLessThanOrEqualTo(1);
    }

    @Test
    void spreadsTheLeadersOfAFailedNodeOverAllOthers() {
        ClusterMetadata metadata = createMetadata(createNodes(5, 1, 1));

        Map<List<Integer>, Long> shardCountByPair = metadata.placement().tailMap(0).values().stream()
                .collect(Collectors.groupingBy(replicas -> replicas.subList(0, 2), Collectors.counting()));

        assertThat(shardCountByPair.values()).hasSize(20).containsOnly(2L);
    }

    @ParameterizedTest
    @CsvSource({"15,3,1", "15,15,3", "12,6,3", "200,5,1", "7,7,3"})
    void keepsAMajorityWhenOneHostOrZoneFails(int nodeCount, int hostCount, int zoneCount) {
        assertThat(Placement.findProblems(createMetadata(createNodes(nodeCount, hostCount, zoneCount))))
                .isEmpty();
    }

    @Test
    void reportsAHostOrZoneThatHoldsAMajority() {
        assertThat(Placement.findProblems(createMetadata(createNodes(5, 2, 1))))
                .singleElement()
                .asString()
                .contains("host=\"host-1\"");
        assertThat(Placement.findProblems(createMetadata(createNodes(5, 5, 2))))
                .singleElement()
                .asString()
                .contains("zone=\"zone-1\"");
        assertThat(Placement.findProblems(createMetadata(createNodes(5, 1, 1)))).isEmpty();
    }

    @Test
    void addingANodeMovesOnlyItsShare() {
        List<NodeInfo> nodes = createNodes(15, 15, 1);
        ClusterMetadata before = createMetadata(nodes.subList(0, 5));
        for (NodeInfo node : nodes.subList(5, 15)) {
            ClusterMetadata after = applyChange(before, new MetadataChange.AddNode(before.version(), node));

            assertThat(countMoves(before, after)).isEqualTo(countReplicas(after, node.id(), 0, 5));
            assertThat(getImbalance(after, 0, 5)).isLessThanOrEqualTo(1);
            assertThat(getImbalance(after, 0, 1)).isLessThanOrEqualTo(1);
            before = after;
        }
    }

    @Test
    void drainingOrReplacingANodeMovesOnlyItsReplicas() {
        List<NodeInfo> nodes = createNodes(9, 9, 1);
        ClusterMetadata before = createMetadata(nodes.subList(0, 8));
        for (MetadataChange change :
                List.of(new MetadataChange.DrainNode(1, 3), new MetadataChange.ReplaceNode(1, 3, nodes.get(8)))) {
            ClusterMetadata after = applyChange(before, change);

            assertThat(after.placement().values()).noneMatch(replicas -> replicas.contains(3));
            assertThat(countMoves(before, after)).isEqualTo(countReplicas(before, 3, 0, 5));
            assertThat(getImbalance(after, 0, 5)).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void usesAThirdZoneOnceItIsAdded() {
        ClusterMetadata before = createMetadata(createNodes(6, 6, 2));
        NodeInfo node = new NodeInfo(7, "new-host", 1, 2, 3, "new-zone", false);

        assertThat(Placement.findProblems(before)).isNotEmpty();
        assertThat(Placement.findProblems(applyChange(before, new MetadataChange.AddNode(1, node))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"6,6,3,2", "9,9,3,2", "27,9,3,2", "10,10,5,1"})
    void givesThePreferredZoneItsShareAndTheFirstRanks(int nodeCount, int hostCount, int zoneCount, int share) {
        List<NodeInfo> nodes = createNodes(nodeCount, hostCount, zoneCount);
        Set<Integer> zoneIds = NodeInfo.selectZoneIds(nodes, "zone-1");
        ClusterMetadata before = createMetadata(nodes);

        ClusterMetadata after = applyChange(before, new MetadataChange.PreferLeaderZone(1, "zone-1"));

        assertThat(after.getPreferredLeaderZone()).isEqualTo("zone-1");
        assertThat(Placement.findProblems(after)).isEmpty();
        assertThat(after.placement().values()).allMatch(replicas -> zoneIds.containsAll(replicas.subList(0, share)));
        assertThat(zoneIds.stream().map(nodeId -> countReplicas(after, nodeId, 0, 1)))
                .allMatch(count -> Math.abs(count - 40.0 / zoneIds.size()) < 1);
        assertThat(countMoves(before, after)).isLessThanOrEqualTo(20);

        ClusterMetadata cleared = applyChange(after, new MetadataChange.PreferLeaderZone(2, ""));

        assertThat(cleared.settings()).isEqualTo(before.settings());
        assertThat(getImbalance(cleared, 0, 5)).isLessThanOrEqualTo(1);
        assertThat(getImbalance(cleared, 0, 1)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"27,9,3", "15,5,1", "18,6,3"})
    void balancesLeadersOverMachines(int nodeCount, int hostCount, int zoneCount) {
        ClusterMetadata metadata = createMetadata(createNodes(nodeCount, hostCount, zoneCount));

        assertThat(getImbalance(metadata, 0, 1)).isLessThanOrEqualTo(1);
        assertThat(metadata.nodes().stream()
                        .collect(Collectors.groupingBy(
                                NodeInfo::host,
                                Collectors.summingLong(node -> countReplicas(metadata, node.id(), 0, 1))))
                        .values())
                .allMatch(count -> Math.abs(count - 40.0 / hostCount) < 1);
    }

    @Test
    void movesNoReplicaToAPreferredZoneThatIsTooSmall() {
        List<NodeInfo> nodes = new ArrayList<>(createNodes(12, 12, 3));
        nodes.add(new NodeInfo(13, "new-host", 1, 2, 3, "small-zone", false));
        ClusterMetadata before = createMetadata(nodes);

        ClusterMetadata after = applyChange(before, new MetadataChange.PreferLeaderZone(1, "small-zone"));

        assertThat(countMoves(before, after)).isZero();
        assertThat(countReplicas(after, 13, 0, 1)).isEqualTo(countReplicas(after, 13, 0, 5));
    }

    @Test
    void keepsThePreferredZoneFirstAfterAChangeOfNodes() {
        List<NodeInfo> nodes = createNodes(10, 10, 3);
        ClusterMetadata before =
                applyChange(createMetadata(nodes.subList(0, 9)), new MetadataChange.PreferLeaderZone(1, "zone-2"));

        ClusterMetadata after = applyChange(before, new MetadataChange.DrainNode(2, 5));

        assertThat(after.placement().values()).allMatch(replicas -> replicas.get(0) % 3 == 2 && !replicas.contains(5));
    }

    @Test
    void refusesAPreferredZoneWithoutNodes() {
        ClusterMetadata metadata = createMetadata(createNodes(6, 6, 3));

        assertThatThrownBy(() -> applyChange(metadata, new MetadataChange.PreferLeaderZone(1, "zone-7")))
                .hasMessage("zone=\"zone-7\" has no node; expected one of [zone-1, zone-2, zone-0]");
    }

    static List<NodeInfo> createNodes(int nodeCount, int hostCount, int zoneCount) {
        return IntStream.rangeClosed(1, nodeCount)
                .mapToObj(id -> new NodeInfo(
                        id,
                        "host-" + id % hostCount,
                        id * 10,
                        id * 10 + 1,
                        id * 10 + 2,
                        "zone-" + id % zoneCount,
                        false))
                .toList();
    }

    static ClusterMetadata createMetadata(List<NodeInfo> nodes) {
        return Placement.createInitial("test", 40, 5, "log", nodes);
    }

    private static ClusterMetadata applyChange(ClusterMetadata metadata, MetadataChange change) {
        return Placement.previewChange(metadata, change);
    }

    private static long countMoves(ClusterMetadata before, ClusterMetadata after) {
        return IntStream.range(0, after.shardCount())
                .mapToLong(shard -> after.getPlacement(shard).stream()
                        .filter(nodeId -> !before.getPlacement(shard).contains(nodeId))
                        .count())
                .sum();
    }

    private static long countReplicas(ClusterMetadata metadata, int nodeId, int fromRank, int endRank) {
        return metadata.placement().tailMap(0).values().stream()
                .filter(replicas -> replicas.subList(fromRank, endRank).contains(nodeId))
                .count();
    }

    private static long getImbalance(ClusterMetadata metadata, int fromRank, int endRank) {
        List<Long> counts = metadata.nodes().stream()
                .filter(node -> !node.draining())
                .map(node -> countReplicas(metadata, node.id(), fromRank, endRank))
                .toList();
        return Collections.max(counts) - Collections.min(counts);
    }
}
