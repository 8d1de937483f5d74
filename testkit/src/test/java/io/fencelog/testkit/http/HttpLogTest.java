package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Limits;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.http.JsonClient.JsonResponse;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** One shard of the {@code log} state machine, with epoch 1 of client {@code a} open. */
class HttpLogTest {
    private EmbeddedCluster cluster;
    private JsonClient node;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = EmbeddedCluster.builder().shards(1).start();
        node = JsonClient.of(cluster, cluster.awaitLeader(0) % 3 + 1);
        node.openFirstSession("a");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void settlesEachRequestOnceAcrossLeaderCrash() throws Exception {
        String committed = "{'outcome':'committed','shard':0,'offset':0,'result':'','duplicate':%s}";
        appendRecord(1, "aGk=").assertBody(committed.formatted(false));
        resolveRequest("a:0:1:2").assertBody("{'outcome':'never'}");
        cluster.crashLeader(0);

        appendRecord(1, "aGk=").assertBody(committed.formatted(true));
        resolveRequest("a:0:1:1").assertBody(committed.formatted(true));
        appendRecord(1, "aG8=").assertError(409, "PAYLOAD_MISMATCH");
        appendRecord(2, "aGk=").assertBody("{'outcome':'never'}");
        resolveRequest("a:0:9:1").assertError(409, "UNKNOWN_EPOCH");
        node.call("GET /v1/shards/0/records?from=1&settle=a:0:1:3")
                .assertBody("{'records':[],'nextOffset':1,'generation':0,'endOffset':1,'outcome':'never'}");
        appendRecord(3, "aGk=").assertBody("{'outcome':'never'}");
        node.call("POST /v1/ledger/deposits", "{'requestId':'a:0:1:4','account':1,'amount':1}")
                .assertError(400, "INVALID_REQUEST");
    }

    @Test
    void grantsClosesAndFencesEpochs() throws Exception {
        String session = "{'epoch':%d,'shardCount':1,'pendingShards':[]}";
        String closed = "{'outcome':'never','sessionClosed':true}";
        node.call("POST /v1/sessions", "{'clientId':'a','nonce':'first'}").assertBody(session.formatted(1));
        JsonNode mismatch = node.call("POST /v1/sessions", "{'clientId':'a','nonce':'other'}")
                .assertError(409, "EPOCH_MISMATCH");
        assertThat(mismatch.get("currentEpoch").asInt()).isEqualTo(1);
        node.call("POST /v1/sessions", "{'clientId':'b','nonce':''}").assertError(400, "INVALID_REQUEST");

        node.call("POST /v1/sessions/close", "{'clientId':'a','epoch':1}").assertBody(session.formatted(1));
        appendRecord(1, "").assertBody(closed);

        node.call("POST /v1/sessions", "{'clientId':'a','nonce':'other','expectedEpoch':1}")
                .assertBody(session.formatted(2));
        node.callWithCondition("POST /v1/clients/a/fence").assertBody(session.formatted(3));
        node.call("POST /v1/append", "{'requestId':'a:0:2:1','key':'','payload':''}")
                .assertBody(closed);
        node.call("GET /v1/clients/a").assertBody("{'clientId':'a','epoch':3}");
        node.call("POST /v1/clients/b/fence").assertError(409, "UNKNOWN_EPOCH");
    }

    @Test
    void commitsAppendsInSequenceOrderWhenSentInReverse() throws Exception {
        int count = 20;
        List<CompletableFuture<JsonResponse>> attempts = IntStream.range(0, count)
                .mapToObj(index -> node.sendOnce("POST /v1/append", createAppendBody(count - index, "")))
                .toList();
        for (int index = 0; index < count; index++) {
            JsonResponse response = attempts.get(count - 1 - index).join();
            // On a busy machine the gateway's retry window can end before the first sequence arrives.
            JsonResponse settled = response.status() == 503 ? appendRecord(index + 1, "") : response;
            assertThat(settled.assertSuccess().get("offset").asInt()).isEqualTo(index);
        }
        node.sendOnce("POST /v1/append", createAppendBody(count + 2, "")).join().assertError(503, "OUT_OF_ORDER");
    }

    @Test
    void readsPagesAndTrimsUpToCheckpoint() throws Exception {
        String largestPayload = Base64.getEncoder().encodeToString(new byte[Limits.MAX_PAYLOAD_BYTES]);
        CompletableFuture<JsonResponse> longPoll =
                node.sendOnce("GET /v1/shards/0/records?limit=1&waitMillis=30000", "");
        appendRecord(1, "AAAA" + largestPayload).assertError(400, "INVALID_REQUEST");
        assertThat(longPoll).isNotDone();
        appendRecord(1, largestPayload).assertSuccess();
        assertThat(longPoll.join().assertSuccess().at("/records/0/payload").asString())
                .isEqualTo(largestPayload);
        appendRecord(2, "aGk=").assertSuccess();
        appendRecord(3, "").assertSuccess();

        JsonResponse page = node.call("GET /v1/shards/0/records?from=1&limit=1");
        page.assertBody(
                "{'records':[{'offset':1,'requestId':'a:0:1:2','key':'k','payload':'aGk=','result':'','timestampMillis':%s}],'nextOffset':2,'generation':0,'endOffset':3}"
                        .formatted(page.body().at("/records/0/timestampMillis")));

        node.call("PUT /v1/shards/0/consumers/audit", "{'offset':1}").assertSuccess();
        node.callWithCondition("POST /v1/shards/0/trim", "{'beforeOffset':3}")
                .assertBody("{'shard':0,'trimOffset':1,'generation':0,'endOffset':3,'checkpoints':{'audit':1}}");
        node.callWithCondition("DELETE /v1/shards/0/consumers/audit").assertSuccess();
        node.call("GET /v1/shards/0")
                .assertBody("{'shard':0,'trimOffset':1,'generation':0,'endOffset':3,'checkpoints':{}}");
        assertThat(node.call("GET /v1/shards/0/records?from=0")
                        .assertError(410, "OFFSET_TRIMMED")
                        .get("trimOffset")
                        .asInt())
                .isEqualTo(1);
        resolveRequest("a:0:1:1")
                .assertBody("{'outcome':'committed','shard':0,'detailsTrimmed':true,'duplicate':true}");
    }

    @Test
    void repeatedDeletionKeepsACheckpointThatWasRegisteredAgain() throws Exception {
        String path = " /v1/shards/0/consumers/audit";
        node.call("PUT" + path, "{'offset':0}").assertSuccess();
        String deletion = "DELETE" + path + "?readIndex="
                + node.call("GET" + path).assertSuccess().required("readIndex");
        node.call(deletion).assertSuccess();
        assertThat(node.call("GET" + path).assertSuccess().has("offset")).isFalse();
        node.callWithCondition("PUT" + path, "{'offset':0}").assertSuccess();

        node.call(deletion).assertError(409, "FENCED");

        assertThat(node.call("GET" + path).assertSuccess().required("offset").asLong())
                .isZero();
    }

    @Test
    void repeatedSettingChangeKeepsALaterValue() throws Exception {
        String change = "PUT /v1/config/retentionBytes?expectedVersion="
                + node.call("GET /v1/cluster").assertSuccess().required("version");
        node.call(change, "{'value':1073741824}").assertSuccess();
        node.callWithCondition("PUT /v1/config/retentionBytes", "{'value':0}").assertSuccess();

        node.call(change, "{'value':1073741824}").assertSuccess();

        assertThat(node.call("GET /v1/config")
                        .assertSuccess()
                        .required("retentionBytes")
                        .asLong())
                .isZero();
    }

    @Test
    void preservesTextAndBinaryKeys() throws Exception {
        String body = "{'requestId':'a:0:1:%d',%s'payload':''}";
        for (String invalidFields : List.of("", "'key':'k','keyBase64':'aw==',", "'key':'\\ud800',")) {
            node.call("POST /v1/append", body.formatted(1, invalidFields)).assertError(400, "INVALID_REQUEST");
        }
        // This key is also valid base64. The retry has the same bytes, so it is no PAYLOAD_MISMATCH.
        node.call("POST /v1/append", body.formatted(1, "'key':'1001',")).assertSuccess();
        node.call("POST /v1/append", body.formatted(1, "'keyBase64':'MTAwMQ==',"))
                .assertSuccess();
        node.call("POST /v1/append", body.formatted(2, "'keyBase64':'/w==',")).assertSuccess();

        JsonNode records = node.call("GET /v1/shards/0/records").assertSuccess().get("records");
        assertThat(records.findValuesAsString("key")).containsExactly("1001");
        assertThat(records.findValuesAsString("keyBase64")).containsExactly("/w==");
    }

    @Test
    void refusesReadsAndWritesWithoutMajority() throws Exception {
        int leaderId = cluster.awaitLeader(0);
        JsonClient leader = JsonClient.of(cluster, leaderId);
        IntStream.rangeClosed(1, 3).filter(nodeId -> nodeId != leaderId).forEach(cluster::crashNode);

        CompletableFuture<JsonResponse> read = leader.sendOnce("GET /v1/shards/0/records", "");
        leader.sendOnce("POST /v1/append", createAppendBody(1, "")).join().assertError(503, "NO_QUORUM");
        read.join().assertError(503, "NO_QUORUM");
        leader.callUntil("GET /readyz", "", response -> response.status() == 503);
        assertThat(leader.call("GET /v1/status").assertSuccess().get("healthy").asBoolean())
                .isFalse();
    }

    private JsonResponse appendRecord(int sequence, String payload) throws InterruptedException {
        return node.call("POST /v1/append", createAppendBody(sequence, payload));
    }

    private JsonResponse resolveRequest(String requestId) throws InterruptedException {
        return node.call("POST /v1/resolve", "{'requestId':'%s'}".formatted(requestId));
    }

    private static String createAppendBody(int sequence, String payload) {
        return "{'requestId':'a:0:1:%d','key':'k','payload':'%s'}".formatted(sequence, payload);
    }
}
