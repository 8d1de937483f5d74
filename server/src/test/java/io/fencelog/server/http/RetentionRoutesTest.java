package io.fencelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.server.http.StubNodeService.Call;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that must end after their read, because the change could delete records that the caller wants to keep. */
@Timeout(60)
class RetentionRoutesTest {
    @Test
    void trimPastTheEndIsNeverSent() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("POST /v1/shards/0/trim", "{\"beforeOffset\":6}");
            answerDescribe(node.takeCall());

            assertThat(connection.readResponse().body()).contains("INVALID_REQUEST", "beforeOffset=6", "endOffset=5");
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void deletionWithoutAConditionIsNeverSent() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("DELETE /v1/shards/0/consumers/audit", "");
            answerDescribe(node.takeCall());

            assertThat(connection.readResponse().body()).contains("CONDITION_REQUIRED", "readIndex=1");
            assertThat(node.calls).isEmpty();
        }
    }

    @Test
    void changeWhoseFirstAttemptMayHaveCommittedIsNotRefused() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("PUT /v1/shards/0/consumers/audit?readIndex=1", "{\"offset\":3}");
            answerDescribe(node.takeCall());
            node.takeCall().refuseWith(ErrorCode.LEADER_CHANGED);
            node.takeCall().refuseWith(ErrorCode.FENCED);

            assertThat(connection.readResponse().status()).isEqualTo(503);
        }
    }

    @Test
    void abandonmentWithoutAConditionIsNeverSent() throws Exception {
        try (StubNodeService node = new StubNodeService(Map.of());
                RawHttpConnection connection = node.openConnection()) {
            connection.sendRequest("POST /v1/shards/0/keys/reconcile", "{\"generation\":0,\"abandonedCount\":5}");
            answerDescribe(node.takeCall());

            assertThat(connection.readResponse().body()).contains("CONDITION_REQUIRED", "readIndex=1");
            assertThat(node.calls).isEmpty();
        }
    }

    private static void answerDescribe(Call call) {
        assertThat(call.request()).isEqualTo(new Request.Describe());
        call.callback().accept(new Reply.ShardInfo(0, 5, new TreeMap<>(), 1));
    }
}
