package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.client.core.ScriptedCluster.SentCall;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DelayedReadTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
    private final List<Reply> replies = new ArrayList<>();
    private SentCall poll;

    @BeforeEach
    void receiveOneFramePastTheDeadline() {
        // A slow frame from a second node shows that the connections share the bottleneck.
        cluster.core.onPartialFrame(2);
        cluster.advanceTime(SilenceDetector.MIN_SILENCE_MILLIS);
        cluster.core.onPartialFrame(2);
        cluster.silentNodeIds.add(1);
        cluster.core.call(0, new Request.Read(0, 100, 1 << 20, 1000, 0), replies::add);
        poll = cluster.takeCall();
        for (int index = 0; index < 300; index++) {
            cluster.core.onPartialFrame(1);
            cluster.advanceTime(40);
        }
        cluster.expectCalls();
    }

    @Test
    void acceptsThePage() {
        cluster.core.onMessage(1, new Message.CallReply(Message.CallReply.PROGRESS_CALL_ID, new Reply.Done()));
        cluster.reply(poll, new Reply.Done());
        assertThat(replies).containsExactly(new Reply.Done());
    }

    @Test
    void doesNotRepeatTheFetchOfAChunk() {
        cluster.core.call(0, new ChunkRequest.FetchHistory(0, 1, 2, 0), replies::add);
        cluster.takeCall();
        for (int index = 0; index < 100; index++) {
            cluster.core.onPartialFrame(1);
            cluster.advanceTime(40);
        }
        cluster.expectCalls();
        assertThat(replies).isEmpty();
    }

    @Test
    void timesOutAtTheEchoOfALaterPing() {
        cluster.core.onMessage(1, new Message.Ping());
        cluster.core.flush();
        assertThat(replies).hasExactlyElementsOfTypes(Reply.Failure.class);
    }

    @Test
    void endsWhenTheConnectionFallsSilent() {
        cluster.advanceTime(500);
        assertThat(replies).hasExactlyElementsOfTypes(Reply.Failure.class);
    }

    @Test
    void endsWhenTheConnectionCloses() {
        cluster.core.onDisconnected(1);
        cluster.core.flush();
        assertThat(replies).hasExactlyElementsOfTypes(Reply.Failure.class);
    }
}
