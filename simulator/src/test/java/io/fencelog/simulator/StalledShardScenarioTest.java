package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Both followers of one shard are so slow that its calls fill the budget of its leader and the window of its client. */
class StalledShardScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 20;
    private static final int STALLED_SHARD = 0;
    private static final int RATE = 1000;

    @Test
    void otherShardOfTheSameLeaderKeepsItsThroughput() {
        startCluster(Profile.createForBacklogs(SHARD_COUNT).withNodes(5, 3).withMaxUncommittedBytes(256 << 10));
        OpenLoopLoad load = new OpenLoopLoad(simulation, Routing.LEADER, 1000);
        network.raiseDelayGradually(Packet::isBetweenNodes, 10, 1000);
        events.runFor(2000);
        int leaderId = cluster.findLeader(STALLED_SHARD).orElseThrow().id;
        List<Integer> slowNodeIds = cluster.getMetadata().getPlacement(STALLED_SHARD);
        int healthyShard = IntStream.range(0, SHARD_COUNT)
                .filter(shard -> cluster.getMetadata().getPlacement(shard).contains(leaderId)
                        && !slowNodeIds.containsAll(cluster.getMetadata().getPlacement(shard)))
                .findFirst()
                .orElseThrow();
        callWithRetries(new Request.TransferLeader(leaderId), healthyShard);
        load.setRate(STALLED_SHARD, RATE);
        load.setRate(healthyShard, RATE);
        events.runFor(1000);

        ActiveFault fault = network.raiseDelayGradually(
                packet -> packet.senderId() == leaderId
                        && slowNodeIds.contains(packet.receiverId())
                        && packet.trafficClass() == TrafficClass.REPLICATION,
                300,
                1000);
        events.runFor(4000);

        assertThat(cluster.findLeader(STALLED_SHARD)).isEqualTo(cluster.findLeader(healthyShard));
        assertThat(load.getPendingCount(STALLED_SHARD)).isGreaterThan(RATE);
        assertThat(load.getPendingCount(healthyShard)).isLessThan(RATE / 10);
        fault.heal();
        load.stop();
        simulation.pollUntil("payments-settle", load::isSettled);
    }
}
