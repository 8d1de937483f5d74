package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.admin.MetadataChange;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Changes many nodes at once under an open-loop load, on machines that never lack processor time. */
class GrowthScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 12;

    private OpenLoopLoad load;

    @Test
    void fiveNodesGrowToFifteenAndBackWithoutALongWait() {
        startCluster(Profile.createFixed(SHARD_COUNT));
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        load = new OpenLoopLoad(simulation, Routing.LEADER, 200);
        IntStream.range(0, SHARD_COUNT).forEach(shard -> load.setRate(shard, 40));
        events.runFor(4000);
        List<NodeInfo> addedNodes = Stream.generate(cluster::addNode)
                .limit(10)
                .map(node -> {
                    node.start();
                    return SimulatedCluster.createNodeInfo(node.id);
                })
                .toList();

        checkChange(addedNodes, List.of());
        checkChange(List.of(), addedNodes.stream().map(NodeInfo::id).toList());

        load.stop();
        simulation.pollUntil("payments-settle", load::isSettled);
    }

    @Test
    void hundredNodesCommitWhileFiveAreDrainedAndTwoFail() {
        startCluster(Profile.createFixed(20).withNodes(100, 5));
        List<Integer> drainedIds = List.of(10, 30, 64, 65, 100);

        simulation.operator.sendChange(
                new MetadataChange.ChangeNodes(cluster.getMetadata().version(), List.of(), drainedIds));
        simulation.waitUntil(
                "drain-starts",
                () -> !cluster.getMetadata().placement().values().stream().anyMatch(nodeIds -> nodeIds.contains(100)));
        crashNodes(List.of(30, 100));
        simulation.checkWritesResume();

        simulation.pollUntil("voters-replaced", () -> IntStream.range(0, 20).allMatch(this::isPlaced));
        assertThat(IntStream.range(0, 20))
                .allSatisfy(shard -> assertThat(
                                cluster.getLog(shard).getMembership().getMembers())
                        .doesNotContainAnyElementsOf(drainedIds));
    }

    private void checkChange(List<NodeInfo> addedNodes, List<Integer> drainedIds) {
        long version = cluster.getMetadata().version();
        simulation.operator.sendChange(new MetadataChange.ChangeNodes(version, addedNodes, drainedIds));
        int elapsedSeconds = 0;
        do {
            assertThat(load.measureWaitMillis(100, 1000)).isLessThan(100);
            assertThat(++elapsedSeconds).isLessThan(30);
        } while (cluster.getMetadata().version() == version
                || !IntStream.range(0, SHARD_COUNT).allMatch(this::isPlaced));
    }

    private boolean isPlaced(int shard) {
        return Set.copyOf(cluster.getLog(shard).getMembership().voters())
                .equals(Set.copyOf(cluster.getMetadata().getPlacement(shard)));
    }
}
