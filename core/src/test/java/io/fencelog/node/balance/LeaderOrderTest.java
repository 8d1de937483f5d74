package io.fencelog.node.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.metadata.Placement;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderOrderTest {
    private static final int SHARD_COUNT = 40;

    @ParameterizedTest
    @CsvSource({"9,3,3", "9,1,3", "6,3,3", "5,3,1"})
    void successorsEvenOutTheSurvivorsOfAFailureDomain(int machineCount, int nodesPerMachine, int zoneCount) {
        ClusterMetadata metadata = createMetadata(machineCount, nodesPerMachine, zoneCount);
        LeaderOrder order = new LeaderOrder(() -> metadata);
        Function<NodeInfo, String> getDomain = zoneCount > 1 ? NodeInfo::zone : NodeInfo::host;

        for (String lostDomain :
                metadata.nodes().stream().map(getDomain).distinct().toList()) {
            List<NodeInfo> leaders = IntStream.range(0, SHARD_COUNT)
                    .mapToObj(shard -> order.getNodeIds(shard).stream()
                            .map(nodeId -> metadata.findNode(nodeId).orElseThrow())
                            .filter(node -> !getDomain.apply(node).equals(lostDomain))
                            .findFirst()
                            .orElseThrow())
                    .toList();

            checkEvenCounts(leaders.stream().collect(Collectors.groupingBy(NodeInfo::id, Collectors.counting())));
            checkEvenCounts(leaders.stream().collect(Collectors.groupingBy(NodeInfo::host, Collectors.counting())));
        }
        metadata.placement()
                .forEach((shard, nodeIds) -> assertThat(order.getNodeIds(shard))
                        .startsWith(nodeIds.get(0))
                        .containsExactlyInAnyOrderElementsOf(nodeIds));
    }

    @Test
    void keepsThePlacementOfNodesThatFailOneByOne() {
        ClusterMetadata metadata = createMetadata(7, 1, 1);
        LeaderOrder order = new LeaderOrder(() -> metadata);

        metadata.placement()
                .forEach((shard, nodeIds) -> assertThat(order.getNodeIds(shard)).isEqualTo(nodeIds));
    }

    private static void checkEvenCounts(Map<?, Long> leaderCounts) {
        assertThat(leaderCounts.values()).allMatch(count -> count < (double) SHARD_COUNT / leaderCounts.size() + 1);
    }

    private static ClusterMetadata createMetadata(int machineCount, int nodesPerMachine, int zoneCount) {
        List<NodeInfo> nodes = IntStream.range(0, machineCount * nodesPerMachine)
                .mapToObj(index -> new NodeInfo(
                        index + 1,
                        "host-" + index / nodesPerMachine,
                        10 * index + 1,
                        10 * index + 2,
                        10 * index + 3,
                        "zone-" + index / nodesPerMachine % zoneCount,
                        false))
                .toList();
        return Placement.createInitial("test", SHARD_COUNT, 5, "log", nodes);
    }
}
