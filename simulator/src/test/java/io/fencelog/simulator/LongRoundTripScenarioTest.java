package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.replica.core.ReplicaMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that lose nothing, but whose round trips exceed the timeouts. */
class LongRoundTripScenarioTest extends Scenario {
    private static final int WARM_UP_MILLIS = 6000;
    private static final int PAYMENT_INTERVAL_MILLIS = 50;

    @ParameterizedTest
    @ValueSource(ints = {0, WARM_UP_MILLIS})
    void leaderWhoseDelayRisesGraduallyIsReplaced(int uptimeMillis) {
        events.runFor(uptimeMillis);

        raiseDelayUnderLoad(packet -> packet.crossesPartition(List.of(1)));

        checkNode1IsReplaced();
    }

    @Test
    void leaderWithOneFastLinkIsReplaced() {
        events.runFor(WARM_UP_MILLIS);

        raiseDelayUnderLoad(packet -> packet.crossesPartition(List.of(1)) && !packet.hasEndpoint(2));

        checkNode1IsReplaced();
    }

    @Test
    void delayedLeaderIsReplacedWhileItsPeersWarmUp() {
        events.runFor(WARM_UP_MILLIS);
        crashNodes(List.of(4, 5));
        startNodes(List.of(4, 5));
        events.runFor(500);

        raiseDelayUnderLoad(packet -> packet.crossesPartition(List.of(1)));

        checkNode1IsReplaced();
    }

    @ParameterizedTest
    @CsvSource({"200, 1", "200, 2", "300, 1", "300, 2", "400, 1"})
    void writesResumeAfterAFailoverWithAUniformDelay(int delayMillis, int crashCount) {
        new LinkDelays(events, cluster).addDelay(Packet::isBetweenNodes, delayMillis);
        events.runFor(4L * delayMillis);
        crashNodes(ALL_NODE_IDS.subList(0, crashCount));

        commitPayments(1);
    }

    @Test
    void transferUnderLoadNeedsOneElectionWithAUniformDelay() {
        network.raiseDelayGradually(Packet::isBetweenNodes, 300, 8000);
        events.runFor(10_000);
        long term = getReplica(1).getTerm();

        var unused = sendCall(1, new Request.TransferLeader(3));
        events.runFor(10);
        sendLoad();

        assertThat(getReplica(3).isServing()).isTrue();
        assertThat(getReplica(3).getTerm()).isEqualTo(term + 1);
        assertThat(getCount(ReplicaMetrics.Event.TRUNCATED_ENTRIES)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, WARM_UP_MILLIS})
    void delayThatRisesOnAllLinksMovesNoLeader(int uptimeMillis) {
        events.runFor(uptimeMillis);
        long term = getReplica(1).getTerm();

        network.raiseDelayGradually(Packet::isBetweenNodes, 700, 300);
        events.runFor(4000);

        assertThat(getReplica(1).isServing()).isTrue();
        assertThat(getReplica(1).getTerm()).isEqualTo(term);
    }

    @Test
    void forwardedCallOutlastsTwoLongRoundTrips() {
        network.raiseDelayGradually(Packet::isBetweenNodes, 400, 8000);
        events.runFor(10_000);

        int followerId = getReplica(5).isLeading() ? 4 : 5;
        assertThat(awaitReply(sendAppend(followerId, 1))).isInstanceOf(Reply.Applied.class);
    }

    /** The last round trip that node 5 measures with its leader is that of a heartbeat which arrives 2.5 s late. */
    @Test
    void forwardedCallDoesNotWaitForAnOutdatedRoundTrip() {
        List<PeerMessage.Heartbeat> lateHeartbeats = new ArrayList<>();
        network.dropPackets(packet -> packet.senderId() == 1
                && packet.receiverId() == 5
                && packet.message() instanceof PeerMessage.Heartbeat heartbeat
                && heartbeat.timing().echoMicros() > 0
                && lateHeartbeats.isEmpty()
                && lateHeartbeats.add(heartbeat));
        events.runFor(2500);
        network.dropPackets(packet -> packet.senderId() == 5 && packet.receiverId() == 1);
        events.runFor(60);
        cluster.getNode(5).getProcess().getNode().onPeerMessage(1, lateHeartbeats.get(0));
        long forwardedCount = getCount(ReplicaMetrics.Event.FORWARDED_CALLS);

        CompletableFuture<Reply> reply = sendAppend(5, 1);
        events.runFor(1500);
        assertThat(getCount(ReplicaMetrics.Event.FORWARDED_CALLS)).isGreaterThan(forwardedCount);
        assertThat(reply).isNotDone();
        events.runFor(1000);

        assertThat(reply).isCompletedWithValueMatching(Reply.Failure.class::isInstance);
    }

    private void raiseDelayUnderLoad(Predicate<Packet> links) {
        network.raiseDelayGradually(links, 1000, 2000);
        sendLoad();
    }

    private void sendLoad() {
        for (int sequence = 1; sequence <= 4000 / PAYMENT_INTERVAL_MILLIS; sequence++) {
            var unused = sendAppend(1, sequence);
            events.runFor(PAYMENT_INTERVAL_MILLIS);
        }
    }

    private void checkNode1IsReplaced() {
        assertThat(getReplica(1).isLeading()).isFalse();
        assertThat(List.of(2, 3, 4, 5)).anyMatch(nodeId -> getReplica(nodeId).isServing());
    }
}
