package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 4, nodes 2 and 5, and node 3 are three zones. A reply takes one round trip wherever the leader is. */
class RegionalReplyScenarioTest extends Scenario {
    private static final int ROUND_TRIP_MILLIS = 20;
    private static final int QUEUE_MILLIS = 100;
    private static final int LOAD_MILLIS = 300;
    private static final int APPENDS_PER_MILLI = 2;

    private long sequence;

    @BeforeEach
    void separateZones() {
        startCluster(Profile.createForBacklogs(1));
        network.raiseDelayGradually(
                packet -> packet.isBetweenNodes() && packet.senderId() % 3 != packet.receiverId() % 3,
                ROUND_TRIP_MILLIS / 2,
                200);
        events.runFor(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void everyLeaderRepliesAfterOneRoundTrip(int leaderId) {
        moveLeader(leaderId);

        assertThat(measureAppends(leaderId)).allMatch(millis -> millis < ROUND_TRIP_MILLIS * 3 / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void stalledFollowerDelaysNoReply(int nodeId) {
        moveLeader(1);
        ActiveFault pause = cluster.getNode(nodeId).getProcess().pause();

        long millis = measureAppend(1);

        pause.heal();
        assertThat(millis).isLessThan(ROUND_TRIP_MILLIS * 3 / 2);
    }

    @Test
    void busyShardStartsAFewEntriesPerRoundTrip() {
        moveLeader(1);

        assertThat(countEntriesUnderLoad(APPENDS_PER_MILLI)).isLessThan(LOAD_MILLIS * 2 / 3);
    }

    @Test
    void uncongestedShardStartsTwiceAsManyEntriesWhileTheyAreSmall() {
        // A running node takes a minute to accept a longer distance as its base.
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
        events.runFor(3000);
        moveLeader(1);

        assertThat(countEntriesUnderLoad(1)).isBetween(LOAD_MILLIS / 3L, LOAD_MILLIS * 2 / 3L);
        assertThat(countEntriesUnderLoad(30)).isLessThan(LOAD_MILLIS / 3);
    }

    /** Also checks that each append is answered in one round trip. */
    private long countEntriesUnderLoad(int appendsPerMilli) {
        long firstIndex = getLog(1).getLastIndex();
        List<Long> waitsMillis = new ArrayList<>();

        for (int count = 0; count < LOAD_MILLIS * appendsPerMilli; count++) {
            long startMillis = events.getNowMillis();
            KeyedPayment payment =
                    KeyedPayment.createOrdered(simulation.context, Payment.createDeposit(simulation.context, SHARD, 0));
            var unused = sendCall(1, payment.createAppend())
                    .thenAccept(reply -> waitsMillis.add(
                            reply instanceof Reply.Failure ? Long.MAX_VALUE : events.getNowMillis() - startMillis));
            events.runFor(count % appendsPerMilli == 0 ? 1 : 0);
        }
        events.runFor(2 * ROUND_TRIP_MILLIS);

        assertThat(waitsMillis)
                .hasSize(LOAD_MILLIS * appendsPerMilli)
                .allMatch(millis -> millis < ROUND_TRIP_MILLIS * 3 / 2);
        return getLog(1).getLastIndex() - firstIndex;
    }

    @Test
    void bareMajorityDelegatesToALateFollower() {
        moveLeader(1);
        crashNodes(List.of(3, 5));
        network.raiseDelayGradually(
                packet -> packet.message() instanceof RaftMessage.Row && packet.senderId() == 2, QUEUE_MILLIS, 500);
        events.runFor(1000);

        assertThat(measureAppends(1)).allMatch(millis -> millis < QUEUE_MILLIS + 2 * ROUND_TRIP_MILLIS);
    }

    private void moveLeader(int leaderId) {
        callWithRetries(new Request.TransferLeader(leaderId), SHARD);
        simulation.waitUntil("leader-serves", () -> getReplica(leaderId).isServing());
        // The first calls let the leader order its followers and measure their delays.
        measureAppends(leaderId);
        events.runFor(500);
    }

    private List<Long> measureAppends(int leaderId) {
        return LongStream.range(0, 10)
                .mapToObj(unused -> measureAppend(leaderId))
                .toList();
    }

    private long measureAppend(int leaderId) {
        long startMillis = events.getNowMillis();
        assertThat(awaitReply(sendAppend(leaderId, ++sequence))).isInstanceOf(Reply.Applied.class);
        return events.getNowMillis() - startMillis;
    }
}
