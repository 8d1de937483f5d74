package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.replica.core.ReplicaMetrics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** The base of tests that watch where leaders go under an open-loop load. */
abstract class LoadScenario extends Scenario {
    OpenLoopLoad load;
    BacklogChecker checker;

    @AfterEach
    final void stopLoad() {
        checker.stop();
        load.stop();
        cluster.replyMicros = 0;
        cluster.stepMicros = 0;
        simulation.pollUntil("payments-settle", load::isSettled);
    }

    final void setAllRates(int shardRate) {
        getShards().forEach(shard -> load.setRate(shard, shardRate));
    }

    final void checkNoLeaderMoves(long durationMillis) {
        long transferCount = countTransfers();
        events.runFor(durationMillis);
        assertThat(countTransfers()).isEqualTo(transferCount);
    }

    final long countTransfers() {
        return getCount(ReplicaMetrics.Event.ELECTIONS) + getCount(ReplicaMetrics.Event.LEADER_TRANSFERS);
    }

    final List<Integer> getLedShards(int nodeId) {
        return getShards()
                .filter(shard -> cluster.findLeader(shard).orElse(null) == cluster.getNode(nodeId))
                .boxed()
                .toList();
    }

    final IntStream getShards() {
        return IntStream.range(0, simulation.context.profile().shardCount());
    }
}
