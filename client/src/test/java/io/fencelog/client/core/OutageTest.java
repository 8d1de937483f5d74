package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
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
    void callsThatWaitForAProbeKeepTheirDeadline() {
        refuseCalls(ClientOptions.DEFAULT.deadlineMillis() - 1000);
        assertThat(replies).hasSize(CALL_COUNT).allMatch(Reply.Failure.class::isInstance);
    }

    @Test
    void resolvesOfTheApplicationStartSlowly() {
        for (int sequence = 1; sequence <= CALL_COUNT; sequence++) {
            cluster.core.call(0, new Command.Resolve(new SessionId("crashed", 1), sequence, 1), replies::add);
            cluster.core.flush();
        }
        cluster.takeCalls();
        cluster.pushLeader(0, 2, 2);
        List<SentCall> resolves = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            cluster.advanceTime(50);
            for (SentCall call : cluster.takeCalls()) {
                if (call.request() instanceof Command.Resolve) {
                    resolves.add(call);
                } else {
                    cluster.reply(call, new Reply.Done());
                }
            }
        }
        assertThat(resolves).hasSize(CallQueue.MIN_RESOLVE_LIMIT);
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
