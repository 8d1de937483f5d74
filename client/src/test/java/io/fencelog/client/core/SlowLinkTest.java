package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);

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
        cluster.core.onPartialFrame(1);
        cluster.expectCalls();
        assertThat(startPoll().nodeId()).isEqualTo(1);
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
