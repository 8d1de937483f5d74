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
