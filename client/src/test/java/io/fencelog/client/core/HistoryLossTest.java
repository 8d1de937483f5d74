package io.fencelog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryLossTest {
    @Test
    void keyedAppendIsCheckedForAFenceAfterAnotherShardLostHistory() {
        ScriptedCluster cluster = new ScriptedCluster(ClientOptions.DEFAULT);
        ClientEpoch epoch = cluster.connectClient();
        epoch.onHistoryLost(1, new Reply.Failure(ErrorCode.HISTORY_LOST, "scripted"));
        List<Reply> replies = new ArrayList<>();
        byte[] key = {1};

        epoch.sendKeyedAppend(
                0, KeyedBatch.createAppend(KeyId.of(key, "payment"), key, key, "payment"), 0, replies::add);
        ScriptedCluster.SentCall call = cluster.takeCall();
        assertThat(KeyedBatch.findSender((Command.Append) call.request())).isEqualTo(epoch.getSessionId());
        cluster.refuse(call, ErrorCode.FENCED);

        cluster.expectCalls();
        assertThat(replies).containsExactly(new Reply.Failure(ErrorCode.FENCED, "scripted"));
    }
}
