package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.protocol.Setting;
import io.fencelog.storage.disk.MemoryDisk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Nine nodes in three zones 20 ms apart, with the callers in the preferred {@code zone-1}. A node answers 500 calls per
 * second.
 */
class RegionScenarioTest extends LoadScenario {
    private static final int NODE_COUNT = 9;
    private static final int SHARD_COUNT = 12;
    private static final String PREFERRED_ZONE = "zone-1";
    private static final List<Integer> OTHER_NODE_IDS = List.of(2, 3, 5, 6, 8, 9);
    private static final long ONE_WAY_MILLIS = 10;
    private static final int REPLY_MICROS = 2000;

    /** Scales the budget to that rate: it holds the calls of six round trips. */
    private static final int MAX_UNCOMMITTED_BYTES = 24 << 10;

    /** With four shards, uses a sixth of a processor. */
    private static final int LOW_RATE = 20;

    /** A node can lead three shards, but not four. */
    private static final int HIGH_RATE = 135;

    /** Shorter than the default, which shortens the backoffs too. */
    private static final int WARM_UP_MILLIS = 1500;

    private static final long RESUME_MILLIS = 1000;

    /** A transfer of leadership delays its shard by a few round trips. */
    private static final long RETURN_WAIT_MILLIS = 250;

    @BeforeEach
    void startNineNodes() {
        startRegions(NODE_COUNT, 5, SHARD_COUNT);
    }

    private void startRegions(int nodeCount, int replicaCount, int shardCount) {
        startCluster(Profile.createForBacklogs(shardCount)
                .withNodes(nodeCount, replicaCount)
                .withZones(3)
                .withWarmUpMillis(WARM_UP_MILLIS)
                .withMaxUncommittedBytes(MAX_UNCOMMITTED_BYTES));
        network.raiseDelayGradually(
                packet -> !getZone(packet.senderId()).equals(getZone(packet.receiverId())), ONE_WAY_MILLIS, 500);
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        simulation.waitUntil("setting-applied", simulation.operator::isIdle);
        simulation.operator.setPreferredLeaderZone(PREFERRED_ZONE);
        simulation.waitUntil("setting-applied", simulation.operator::isIdle);
        simulation.pollUntil("leaders-in-zone", this::isLedAsPlaced);
        cluster.replyMicros = REPLY_MICROS;
        load = new OpenLoopLoad(simulation, Routing.LEADER, 0);
        checker = new BacklogChecker(simulation, load);
        setAllRates(LOW_RATE);
        events.runFor(1000);
    }

    @Test
    void callersInThePreferredZoneWaitOneRoundTripAlsoWithoutOneOfItsMachines() {
        assertThat(load.measureWaitMillis(50, 1000)).isLessThanOrEqualTo(3 * ONE_WAY_MILLIS);
        checkNoLeaderMoves(3000);

        crashNodes(List.of(1));
        events.runFor(1000);

        assertThat(countLeadersInZone()).isEqualTo(SHARD_COUNT);
        assertThat(load.measureWaitMillis(50, 1000)).isLessThan(4 * ONE_WAY_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"zone-1,partition", "zone-1,restart", "zone-1,wipe", "zone-2,wipe"})
    void silentLossOfAZoneAndItsReturnStopNoShardForLong(String zone, String fault) {
        List<Integer> nodeIds = getNodeIds(zone);
        ActiveFault partition = network.dropPackets(
                packet -> nodeIds.contains(packet.senderId()) != nodeIds.contains(packet.receiverId()));
        if (!fault.equals("partition")) {
            crashNodes(nodeIds);
        }

        assertThat(load.measureWaitMillis(100, 4000)).isLessThan(RESUME_MILLIS);
        if (zone.equals(PREFERRED_ZONE)) {
            assertThat(OTHER_NODE_IDS).allMatch(nodeId -> getLedShards(nodeId).size() == 2);
        }

        if (fault.equals("wipe")) {
            nodeIds.forEach(nodeId -> cluster.getNode(nodeId).replaceDirectory(new MemoryDisk()));
        }
        partition.heal();
        startNodes(nodeIds);

        assertThat(load.measureWaitMillis(100, WARM_UP_MILLIS - 100)).isLessThan(RETURN_WAIT_MILLIS);
        assertThat(nodeIds).allMatch(nodeId -> getLedShards(nodeId).isEmpty());
        assertThat(load.measureWaitMillis(100, 4L * WARM_UP_MILLIS)).isLessThan(RETURN_WAIT_MILLIS);
        assertThat(isLedAsPlaced()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1,4", "1,2"})
    void silentLossOfTwoMachinesStopsNoShardForLong(int firstId, int secondId) {
        crashNodes(List.of(firstId, secondId));

        assertThat(load.measureWaitMillis(100, 3000)).isLessThan(RESUME_MILLIS);
    }

    @Test
    void leadersLeaveAZoneWithoutHeadroomAndReturnAfterThePeak() {
        setAllRates(HIGH_RATE);
        events.runFor(6000);

        assertThat(load.measureP99Millis(2000)).isLessThan(RETURN_WAIT_MILLIS);
        assertThat(countLeadersInZone()).isBetween(3, SHARD_COUNT - 3);

        setAllRates(LOW_RATE);
        events.runFor(8000);

        assertThat(countLeadersInZone()).isEqualTo(SHARD_COUNT);
    }

    /** The zone's only node can lead one of the two shards. Without a limit, its third trial would follow a backoff of 32 s. */
    @Test
    void zoneWithoutHeadroomStopsTryingToLeadMore() {
        startRegions(3, 3, 2);
        setAllRates(2 * HIGH_RATE);
        events.runFor(30_000);

        checkNoLeaderMoves(40_000);
        assertThat(countLeadersInZone()).isOne();
    }

    @Test
    void coldZoneTakesItsLeadersBackOnceItIsFast() {
        setAllRates(3 * LOW_RATE);
        getNodeIds(PREFERRED_ZONE).forEach(nodeId -> cluster.getNode(nodeId).slowdownFactor = 3);
        events.runFor(4000);
        assertThat(countLeadersInZone()).isLessThan(SHARD_COUNT);

        getNodeIds(PREFERRED_ZONE).forEach(nodeId -> cluster.getNode(nodeId).slowdownFactor = 1);
        events.runFor(15_000);

        assertThat(countLeadersInZone()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void slowNodeHandsItsShardsToItsOwnZone() {
        cluster.getNode(1).slowdownFactor = 8;
        for (int sampleIndex = 0; sampleIndex < 20; sampleIndex++) {
            events.runFor(250);
            assertThat(OTHER_NODE_IDS).allMatch(nodeId -> getLedShards(nodeId).isEmpty());
        }

        assertThat(getLedShards(1)).hasSizeLessThan(4);
        assertThat(countLeadersInZone()).isEqualTo(SHARD_COUNT);
    }

    /** Each node leads one or two shards, and one after the other is slow for a moment, as beside a collection or a snapshot. */
    @Test
    void briefDelaysOfBusyNodesMoveNoLeader() {
        simulation.operator.setPreferredLeaderZone("");
        simulation.waitUntil("setting-applied", simulation.operator::isIdle);
        simulation.pollUntil("leaders-as-placed", this::isLedAsPlaced);
        setAllRates(HIGH_RATE);
        events.runFor(2000);
        long transferCount = countTransfers();

        for (SimulatedNode node : cluster.getNodes()) {
            node.slowdownFactor = getLedShards(node.id).size() == 1 ? 3 : 2;
            events.runFor(700);
            node.slowdownFactor = 1;
        }

        assertThat(countTransfers()).isEqualTo(transferCount);
    }

    private boolean isLedAsPlaced() {
        return getShards().allMatch(shard -> {
            List<Integer> placement = cluster.getMetadata().getPlacement(shard);
            return getLedShards(placement.get(0)).contains(shard)
                    && Set.copyOf(cluster.getLog(shard).getMembership().voters())
                            .equals(Set.copyOf(placement));
        });
    }

    private int countLeadersInZone() {
        return getNodeIds(PREFERRED_ZONE).stream()
                .mapToInt(nodeId -> getLedShards(nodeId).size())
                .sum();
    }

    private List<Integer> getNodeIds(String zone) {
        return IntStream.rangeClosed(1, cluster.getNodes().size())
                .filter(nodeId -> getZone(nodeId).equals(zone))
                .boxed()
                .toList();
    }

    private String getZone(int endpointId) {
        return endpointId < Packet.FIRST_CLIENT_ID
                ? simulation.context.profile().getZone(endpointId)
                : PREFERRED_ZONE;
    }
}
