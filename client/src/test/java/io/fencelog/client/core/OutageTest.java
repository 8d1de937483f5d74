package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageTest {
    private static final int CALL_COUNT = 500;

    private final List<Reply> replies = new ArrayList<>();
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);

    @BeforeEach
    void startOutage() {
        for (int index = 0; index < CALL_COUNT; index++) {
            cluster.core.call(0, new Request.Describe(), replies::add);
        }
        refuseCalls(1000);
    }

    @Test
    void sendsOnlyProbesToAShardWithoutAMajority() {
        assertThat(refuseCalls(2000)).isBetween(30, 41);
        cluster.takeCalls();
        cluster.core.call(1, new Request.Describe(), replies::add);
        assertThat(cluster.takeCall().shard()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesTheBacklogAsFastAsTheShardAnswers(boolean leaderAnnounced) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.grantWindow(nodeId, CallClass.READ, 64 * CallClass.CALL_BYTES);
        }
        if (leaderAnnounced) {
            cluster.pushLeader(0, 2, 2);
        }
        for (int round = 0; round < 10; round++) {
            cluster.advanceTime(50);
            List<SentCall> calls = cluster.takeCalls();
            assertThat(calls.size()).isLessThan(100);
            calls.forEach(call -> cluster.reply(call, new Reply.Done()));
        }
        assertThat(replies).hasSize(CALL_COUNT).containsOnly(new Reply.Done());
    }

    @Test
    void outOfOrderShowsAWorkingLeaderAndEndsProbing() {
        cluster.advanceTime(50);

        cluster.refuse(cluster.takeCalls().get(0), ErrorCode.OUT_OF_ORDER);

        assertThat(cluster.takeCalls()).hasSizeGreaterThan(CALL_COUNT / 2);
    }

    @Test
    void callsThatWaitForAProbeKeepTheirDeadline() {
        refuseCalls(ClientOptions.DEFAULT.deadlineMillis() - 1000);
        assertThat(replies).hasSize(CALL_COUNT).allMatch(Reply.Failure.class::isInstance);
    }

    /** Returns the number of refused attempts. */
    private int refuseCalls(long durationMillis) {
        int attemptCount = 0;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += ClientCore.TICK_MILLIS) {
            List<SentCall> calls = cluster.takeCalls();
            calls.forEach(call -> cluster.refuse(call, ErrorCode.NO_QUORUM));
            attemptCount += calls.size();
            cluster.advanceTime(ClientCore.TICK_MILLIS);
        }
        return attemptCount;
    }
}
