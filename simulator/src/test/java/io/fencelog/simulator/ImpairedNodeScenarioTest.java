package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long the payments of a client with random routing wait, in simulated time, and when leaders move. */
class ImpairedNodeScenarioTest extends Scenario {
    private static final int SHARD_COUNT = 2;
    private static final int PAYMENT_INTERVAL_MILLIS = 7;
    private static final int MAX_HEALTHY_WAIT_MILLIS = 15;

    private final List<Long> waitsMillis = new ArrayList<>();
    private final List<ActiveFault> repetitions = new ArrayList<>();
    private int paymentCount;
    private long initialLeaderChangeCount;

    @BeforeEach
    void startLoad() {
        startCluster(Profile.createFixed(SHARD_COUNT));
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 1);
        engine = new TransferEngine(
                simulation.context,
                cluster,
                "fleet",
                new ClientOptions(2000, 10_000, TimeoutPolicy.RETRY, Routing.RANDOM));
        events.runFor(9000);
        List<ArrayDeque<Long>> sendTimes =
                Stream.generate(ArrayDeque<Long>::new).limit(SHARD_COUNT).toList();
        engine.setCommitListener(shard ->
                waitsMillis.add(events.getNowMillis() - sendTimes.get(shard).remove()));
        repeatAction(() -> PAYMENT_INTERVAL_MILLIS, () -> {
            int shard = paymentCount++ % SHARD_COUNT;
            sendTimes.get(shard).add(events.getNowMillis());
            engine.submitPayment(Payment.createDeposit(simulation.context, shard, 0));
        });
        events.runFor(600);
        initialLeaderChangeCount = countLeaderChanges();
    }

    @AfterEach
    void stopRepetitions() {
        repetitions.forEach(ActiveFault::heal);
    }

    @Test
    void pausedLeaderAndItsReturnDelayNoPaymentBy100Millis() {
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        events.scheduleMillis(1000, pause::heal);

        assertThat(measureLongestWait(2000)).isLessThan(100);
    }

    @Test
    void isolatedLeaderAndItsReturnDelayNoPaymentBy100Millis() {
        ActiveFault partition = network.partitionNodes(List.of(1));
        events.scheduleMillis(1000, partition::heal);

        assertThat(measureLongestWait(2000)).isLessThan(100);
    }

    @Test
    void successorWithoutTheLastEntriesDelaysNoElection() {
        List<Integer> placement = cluster.getMetadata().getPlacement(SHARD);
        int leaderId = placement.get(0);
        ActiveFault loss =
                network.dropPackets(packet -> packet.senderId() == leaderId && packet.receiverId() == placement.get(1));
        awaitReply(sendAppend(leaderId, 1));
        events.runFor(1);
        loss.heal();
        assertThat(getLog(placement.get(1)).getLastIndex())
                .isLessThan(getLog(placement.get(2)).getLastIndex());

        cluster.getNode(leaderId).crash(SimulatedNode.CrashMode.KILL);
        events.runFor(MAX_HEALTHY_WAIT_MILLIS);

        assertThat(cluster.findLeader(SHARD)).isPresent();
    }

    @Test
    void pausedNodeBesideAnIsolatedOneDelaysNoLaterPayment() {
        ActiveFault pause = cluster.getNode(1).getProcess().pause();
        network.partitionNodes(List.of(2));
        events.runFor(500);

        assertThat(measureLongestWait(1000)).isLessThan(MAX_HEALTHY_WAIT_MILLIS);
        pause.heal();
    }

    @Test
    void isolatedNodeHoldsNoCall() {
        network.partitionNodes(List.of(5));
        events.runFor(600);
        long startMillis = events.getNowMillis();

        awaitReply(sendAppend(5, 1));

        assertThat(events.getNowMillis() - startMillis).isLessThan(MAX_HEALTHY_WAIT_MILLIS);
    }

    @Test
    void restartedNodeThatStallsWhileItWarmsUpDelaysNoPayment() {
        crashNodes(List.of(1));
        events.runFor(500);
        startNodes(List.of(1));
        repeatStall(1, () -> 100, () -> 80);

        assertThat(measureLongestWait(2000)).isLessThan(MAX_HEALTHY_WAIT_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delay", "loss", "retransmission", "processor"})
    void slowNodeDelaysNoPaymentAfterOneSecond(String cause) {
        switch (cause) {
            case "delay" -> network.delayPackets(packet -> packet.hasEndpoint(1) ? 40 : 0);
            case "loss" -> network.dropPackets(this::drawLoss);
            case "retransmission" -> network.delayPackets(packet -> drawLoss(packet) ? 30 : 0);
            default -> repeatStall(1, () -> 100, () -> 50);
        }
        events.runFor(1000);

        assertThat(isNode1Leading()).isFalse();
        assertThat(measureLongestWait(2000)).isLessThan(MAX_HEALTHY_WAIT_MILLIS);
        assertThat(getStatus(1).problems()).anyMatch(problem -> problem.contains("slower than its peers"));
    }

    @Test
    void leaderReturnsOnlyAfterTheLinksHaveRecovered() {
        stopRepetitions();
        ActiveFault delay = network.delayPackets(packet -> packet.crossesPartition(List.of(1)) ? 10 : 0);
        events.runFor(1000);
        long changeCount = countLeaderChanges();
        events.runFor(20_000);
        assertThat(isNode1Leading()).isFalse();
        assertThat(countLeaderChanges()).isEqualTo(changeCount);

        delay.heal();
        events.runFor(8000);
        assertThat(isNode1Leading()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"aabbb", "abbcc"})
    void steadyDelayBetweenZonesMovesNoLeader(String zones) {
        network.delayPackets(packet ->
                packet.isBetweenNodes() && zones.charAt(packet.senderId() - 1) != zones.charAt(packet.receiverId() - 1)
                        ? 10
                        : 0);
        events.runFor(3000);

        assertThat(countLeaderChanges()).isEqualTo(initialLeaderChangeCount);
    }

    @Test
    void nodeThatStartedInADistantZoneKeepsItsLeaders() {
        stopRepetitions();
        crashNodes(List.of(1));
        network.delayPackets(packet -> packet.crossesPartition(List.of(1)) ? 10 : 0);
        events.runFor(500);
        startNodes(List.of(1));
        events.runFor(10_000);

        assertThat(isNode1Leading()).isTrue();
    }

    @Test
    void stallsOfEveryNodeMoveNoLeaderOnceTheyAreLearned() {
        for (int nodeId : ALL_NODE_IDS) {
            repeatStall(
                    nodeId,
                    () -> simulation.context.random().nextInt(120, 1000),
                    () -> simulation.context.random().nextInt(50, 100));
        }
        simulation.operator.setSetting(Setting.LEADER_BALANCING, 0);
        assertThat(measureLongestWait(2000)).isLessThan(400);
        long changeCount = countLeaderChanges();

        events.runFor(15_000);

        assertThat(countLeaderChanges()).isEqualTo(changeCount);
    }

    @Test
    void stallsAreLearnedWhileEveryNodeWarmsUp() {
        stallNodes(ALL_NODE_IDS, 600);
        assertThat(getStatus(3).health()).isEqualTo(Health.WARMING_UP);

        stallNodes(List.of(5), 130);
        stallNodes(List.of(4), 130);
        stallNodes(List.of(1), 200);

        assertThat(countLeaderChanges()).isEqualTo(initialLeaderChangeCount);
    }

    @Test
    void disksThatAreAllOverloadedMoveNoLeader() {
        cluster.getNodes().forEach(node -> repetitions.add(node.disk.addDelay(40)));
        events.runFor(4000);

        assertThat(countLeaderChanges()).isEqualTo(initialLeaderChangeCount);
    }

    @Test
    void nodeThatDropsMostHeartbeatsLosesItsLeadersWhileAPeerWarmsUp() {
        crashNodes(List.of(3, 5));
        startNodes(List.of(3));
        events.runFor(1000);
        assertThat(isNode1Leading()).isTrue();

        network.dropPackets(packet -> packet.receiverId() == 1
                && packet.message() instanceof PeerMessage.Heartbeat heartbeat
                && heartbeat.timing().sequence() % 4 != 0);
        events.runFor(2500);

        assertThat(getStatus(3).health()).isEqualTo(Health.WARMING_UP);
        assertThat(isNode1Leading()).isFalse();
    }

    private boolean isNode1Leading() {
        return cluster.getNode(1).getProcess().getNode().isLeadingAnyShard();
    }

    private boolean drawLoss(Packet packet) {
        return packet.crossesPartition(List.of(1)) && simulation.context.drawChance(0.2);
    }

    private void stallNodes(List<Integer> nodeIds, long stallMillis) {
        nodeIds.forEach(nodeId -> events.scheduleMillis(
                stallMillis, cluster.getNode(nodeId).getProcess().pause()::heal));
        events.runFor(2 * stallMillis);
    }

    private void repeatStall(int nodeId, LongSupplier intervalMillis, LongSupplier stallMillis) {
        repeatAction(intervalMillis, () -> {
            ActiveFault pause = cluster.getNode(nodeId).getProcess().pause();
            events.scheduleMillis(stallMillis.getAsLong(), pause::heal);
        });
    }

    private void repeatAction(LongSupplier intervalMillis, Runnable action) {
        AtomicBoolean running = new AtomicBoolean(true);
        events.repeatWhile(running::get, intervalMillis, action);
        repetitions.add(() -> running.set(false));
    }

    /** Covers the payments that are pending now or are sent within {@code durationMillis}. */
    private long measureLongestWait(long durationMillis) {
        waitsMillis.clear();
        events.runFor(durationMillis);
        simulation.waitUntil("payments-settle", engine::isSettled);
        return Collections.max(waitsMillis);
    }

    private long countLeaderChanges() {
        return getCount(ReplicaMetrics.Event.ELECTIONS) + getCount(ReplicaMetrics.Event.LEADER_TRANSFERS);
    }
}
