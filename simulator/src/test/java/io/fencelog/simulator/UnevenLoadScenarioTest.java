package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.protocol.Setting;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.DiskScheduler;
import io.fencelog.storage.file.StorageOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slow machines and busy shards under a steady load. Each node leads four shards, and answers 500 calls per second. */
class UnevenLoadScenarioTest extends LoadScenario {
    private static final int SHARD_COUNT = 20;
    private static final int REPLY_MICROS = 2000;
    private static final int STEP_MICROS = 5;

    /** Scales the budget to that rate: it holds about 15 calls. */
    private static final int MAX_UNCOMMITTED_BYTES = 6 << 10;

    /** Uses half of every processor. */
    private static final int SHARD_RATE = 60;

    private long initialTransferCount;

    @ParameterizedTest
    @EnumSource(Routing.class)
    void slowNodeHandsShardsOverAndTakesThemBackOnceItHasRecovered(Routing routing) {
        startLoad(routing, routing == Routing.LEADER ? SHARD_RATE : SHARD_RATE / 2);
        long healthyP99Millis = load.measureP99Millis(3000);

        cluster.getNode(1).slowdownFactor = 3;
        events.runFor(3000);

        // With random routing, the slow node still forwards a fifth of the calls.
        assertThat(load.measureP99Millis(2000))
                .isLessThanOrEqualTo((routing == Routing.LEADER ? 2 : 4) * healthyP99Millis);
        events.runFor(10_000);
        checkNoLeaderMoves(15_000);
        assertThat(getLedShards(1)).hasSizeLessThan(3);

        cluster.getNode(1).slowdownFactor = 1;
        events.runFor(15_000);
        assertThat(getLedShards(1)).hasSize(4);
    }

    @Test
    void slowNodeOfABareMajorityHandsShardsOver() {
        startLoad(Routing.LEADER, 25);
        crashNodes(List.of(4, 5));
        events.runFor(3000);

        cluster.getNode(1).slowdownFactor = 3;
        events.runFor(8000);

        assertThat(load.measureP99Millis(2000)).isLessThan(200);
        assertThat(getLedShards(1)).hasSizeLessThan(6);
    }

    /** The heartbeats do not show this delay, so every node counts as backlogged, as on scarce processors. */
    @Test
    void slowNodeHandsShardsToPeersWhoseAppendsAreMildlyDelayed() {
        startLoad(Routing.LEADER, SHARD_RATE / 2);
        network.delayPackets(
                packet -> packet.isBetweenNodes() && packet.trafficClass() == TrafficClass.REPLICATION ? 15 : 0);
        events.runFor(1000);

        cluster.getNode(1).slowdownFactor = 5;
        events.runFor(2500);

        assertThat(getLedShards(1)).hasSizeLessThan(4);
    }

    @Test
    void twoHotShardsOfOneNodeSeparateAndStayApart() {
        startLoad(Routing.LEADER, 10);
        List<Integer> hotShards = getLedShards(1).subList(0, 2);

        hotShards.forEach(shard -> load.setRate(shard, 300));
        events.runFor(10_000);

        assertThat(cluster.findLeader(hotShards.get(0))).isNotEqualTo(cluster.findLeader(hotShards.get(1)));
        events.runFor(5000);
        checkNoLeaderMoves(15_000);

        hotShards.forEach(shard -> load.setRate(shard, 10));
        events.runFor(8000);
        assertThat(getLedShards(1)).hasSize(4).containsAll(hotShards);
    }

    @Test
    void onlyBusyShardLeavesANodeThatHasBecomeSlow() {
        startLoad(Routing.LEADER, 0);
        int shard = getLedShards(1).get(0);
        load.setRate(shard, 300);
        events.runFor(2000);

        cluster.getNode(1).slowdownFactor = 3;
        events.runFor(15_000);

        assertThat(getLedShards(1)).doesNotContain(shard);
        checkNoLeaderMoves(15_000);
    }

    /** No node has led this shard without a backlog. */
    @Test
    void overloadedShardLeavesANodeThatHasBecomeSlow() {
        startLoad(Routing.LEADER, 0);
        int shard = getLedShards(1).get(0);
        load.setRate(shard, 700);
        checkNoLeaderMoves(2000);

        cluster.getNode(1).slowdownFactor = 2;
        events.runFor(3000);

        assertThat(getLedShards(1)).doesNotContain(shard);
        checkNoLeaderMoves(3000);
    }

    @Test
    void shardThatNoNodeCanLeadStaysAlone() {
        startLoad(Routing.LEADER, 30);
        int shard = getLedShards(1).get(0);

        load.setRate(shard, 600);
        events.runFor(5000);

        assertThat(getLedShards(1)).containsExactly(shard);
        checkNoLeaderMoves(10_000);
    }

    @Test
    void healthyAndEvenlyOverloadedClustersMoveNoLeader() {
        startLoad(Routing.LEADER, SHARD_RATE);
        events.runFor(10_000);
        setAllRates(3 * SHARD_RATE);
        events.runFor(5000);

        assertThat(load.measureP99Millis(1000)).isGreaterThan(1000);
        assertThat(countTransfers()).isEqualTo(initialTransferCount);
    }

    @Test
    void emptyNodeFetchesMoreSlowlyWhileItsPeersAreSaturated() {
        long limitBytesPerSecond = 64 << 10;
        // With the usual budget, the nodes would wait for each other before their loops are saturated.
        Profile profile = Profile.createForBacklogs(SHARD_COUNT).withMaxUncommittedBytes(4 * MAX_UNCOMMITTED_BYTES);
        startLoad(profile.withLogCacheBytes(64 << 10), Routing.LEADER, SHARD_RATE);
        simulation.operator.setSetting(Setting.SNAPSHOT_INTERVAL_BYTES, 1024);
        simulation.waitUntil("setting-applied", simulation.operator::isIdle);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, limitBytesPerSecond);
        events.runFor(3000);
        cluster.getNode(5).replaceDirectory(new MemoryDisk());
        startNodes(List.of(5));
        DiskScheduler scheduler = cluster.getNode(5).getProcess().storage.getScheduler();

        setAllRates(2 * SHARD_RATE);
        events.runFor(2000);
        assertThat(scheduler.getTransferLimit()).isEqualTo(limitBytesPerSecond / 8);

        setAllRates(0);
        events.runFor(10_000);
        assertThat(scheduler.getTransferLimit()).isEqualTo(limitBytesPerSecond);
        simulation.operator.setSetting(Setting.CATCH_UP_BYTES_PER_SECOND, 100 * limitBytesPerSecond);
    }

    @Test
    void zoneThatIsFarFromTheMajorityKeepsItsLeaders() {
        startLoad(Routing.LEADER, 0);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 0);
        network.raiseDelayGradually(packet -> packet.crossesPartition(List.of(1, 2)), 12, 1000);
        events.runFor(4000);
        setAllRates(SHARD_RATE / 2);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        events.runFor(5000);

        assertThat(countTransfers()).isEqualTo(initialTransferCount);
    }

    @Test
    void delayedNodeWithFewWaitingCallsKeepsItsLeaders() {
        startCluster(Profile.createForBacklogs(SHARD_COUNT));
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        events.runFor(3L * simulation.context.profile().tuning().warmUpMillis());
        load = new OpenLoopLoad(simulation, Routing.LEADER, 0);
        checker = new BacklogChecker(simulation, load);
        network.delayPackets(
                packet -> packet.senderId() == 1 && packet.trafficClass() == TrafficClass.REPLICATION ? 40 : 0);
        getLedShards(1).forEach(shard -> load.setRate(shard, SHARD_RATE));

        checkNoLeaderMoves(5000);
    }

    /** The base of the budget holds 160 of these calls, and over 450 are in transit. */
    @Test
    void budgetCoversTheRoundTripsOfABusyShard() {
        // A frame is a quarter of a WAL file. With files of 2 MiB, these disks would store less than the 6 MB/s of this
        // load.
        startCluster(Profile.createForBacklogs(1).withStorageOptions(StorageOptions.forHeap(256 << 20)));
        load = new OpenLoopLoad(simulation, Routing.LEADER, 3000);
        checker = new BacklogChecker(simulation, load);
        // The delay of the disks keeps the base from growing.
        cluster.getNodes().forEach(node -> node.disk.addDelay(70));
        network.raiseDelayGradually(Packet::isBetweenNodes, 50, 1000);
        events.runFor(2000);

        load.setRate(SHARD, 2000);
        events.runFor(3000);

        assertThat(load.measureP99Millis(1000)).isLessThan(400);
    }

    /** Another program keeps the leader's disk busy, so a call takes about 300 ms. The base of the budget holds 160 of them. */
    @Test
    void budgetCoversTheWaitForACongestedDiskThatTheMajorityNeeds() {
        startCluster(Profile.createForBacklogs(1).withStorageOptions(StorageOptions.forHeap(256 << 20)));
        crashNodes(List.of(4, 5));
        load = new OpenLoopLoad(simulation, Routing.LEADER, 3000);
        checker = new BacklogChecker(simulation, load);
        load.setRate(SHARD, 2000);
        events.runFor(500);

        ActiveFault limit = cluster.getNode(1).disk.limitBandwidth(100_000_000);
        ActiveFault writer = cluster.getNode(1).disk.addForeignWriter(events, 15_000_000);
        events.runFor(3000);

        assertThat(load.measureP99Millis(1000)).isLessThan(700);
        writer.heal();
        limit.heal();
    }

    private void startLoad(Routing routing, int shardRate) {
        startLoad(
                Profile.createForBacklogs(SHARD_COUNT).withMaxUncommittedBytes(MAX_UNCOMMITTED_BYTES),
                routing,
                shardRate);
    }

    private void startLoad(Profile profile, Routing routing, int shardRate) {
        startCluster(profile);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        events.runFor(3L * simulation.context.profile().tuning().warmUpMillis());
        cluster.stepMicros = STEP_MICROS;
        cluster.replyMicros = REPLY_MICROS;
        load = new OpenLoopLoad(simulation, routing, 0);
        checker = new BacklogChecker(simulation, load);
        initialTransferCount = countTransfers();
        setAllRates(shardRate);
        events.runFor(1000);
    }
}
