package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkTest {
    private ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void bypassesOneSlowLinkUntilItsFrameEnds(boolean isUpload) {
        SentCall first = startPoll();
        transferSlowFrame(1, isUpload);
        assertThat(cluster.takeCall().nodeId()).isNotEqualTo(1);
        assertThat(startPoll().nodeId()).isNotEqualTo(1);
        cluster.reply(first, new Reply.Done());
        assertThat(startPoll().nodeId()).isEqualTo(1);
    }

    @Test
    void secondSlowLinkEndsTheBypassWithoutAnotherCopy() {
        startPoll();
        transferSlowFrame(1, false);
        int followerId = cluster.takeCall().nodeId();
        transferSlowFrame(followerId, false);
        assertThat(cluster.disconnectedNodeIds).containsExactly(1);
        cluster.core.onConnected(1);
        cluster.expectCalls();
        assertThat(startPoll().nodeId()).isEqualTo(1);
    }

    @Test
    void bypassesTwoSlowLinksOfFive() {
        cluster = new ScriptedCluster(ClientOptions.DEFAULT, List.of(1, 2, 3, 4, 5));
        startPoll();
        transferSlowFrame(1, false);
        int followerId = cluster.takeCall().nodeId();
        transferSlowFrame(followerId, false);
        assertThat(cluster.takeCall().nodeId()).isNotIn(1, followerId);
        assertThat(startPoll().nodeId()).isNotIn(1, followerId);
    }

    @Test
    void retryOnASharedBottleneckQueuesBehindTheUpload() {
        cluster.core.call(0, new Request.Query(new byte[1]), reply -> {});
        cluster.takeCall();
        transferSlowFrame(1, true);
        int followerId = cluster.takeCall().nodeId();
        for (int millis = 0; millis <= ClientOptions.DEFAULT.requestTimeoutMillis(); millis += 200) {
            transferSlowFrame(followerId, true);
        }
        assertThat(cluster.takeCall().nodeId()).isEqualTo(followerId);
    }

    @Test
    void silenceBesideASlowFrameHasALongerTimeout() {
        startPoll();
        cluster.silentNodeIds.addAll(List.of(2, 3));
        transferSlowFrame(1, true);
        int followerId = cluster.takeCall().nodeId();
        transferSlowFrame(1, true);
        transferSlowFrame(1, true);
        cluster.expectCalls();
        transferSlowFrame(1, true);
        transferSlowFrame(1, true);
        assertThat(cluster.takeCall().nodeId()).isNotIn(1, followerId);
    }

    @Test
    void usesTheSlowLinkWhenNoOtherRemains() {
        transferSlowFrame(1, false);
        cluster.core.onDisconnected(2);
        cluster.core.onDisconnected(3);
        cluster.advanceTime(ClientCore.TICK_MILLIS);
        assertThat(startPoll().nodeId()).isEqualTo(1);
    }

    private SentCall startPoll() {
        cluster.core.call(0, new Request.Read(0, 100, 1 << 20, 1000, 0), reply -> {});
        return cluster.takeCall();
    }

    private void transferSlowFrame(int nodeId, boolean isUpload) {
        cluster.silentNodeIds.add(nodeId);
        for (int index = 0; index < 20; index++) {
            if (isUpload) {
                cluster.core.onMessage(
                        nodeId, new Message.CallReply(Message.CallReply.PROGRESS_CALL_ID, new Reply.Done()));
            } else {
                cluster.core.onPartialFrame(nodeId);
            }
            cluster.advanceTime(10);
        }
    }
}
