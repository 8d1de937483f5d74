package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.NodeInfo;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpAdminTest {
    private EmbeddedCluster cluster;
    private JsonClient node;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().shards(1).start();
        node = JsonClient.of(cluster, 1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void changesSettingAndLeader() throws Exception {
        long version = node.call("GET /v1/status")
                .assertSuccess()
                .get("metadataVersion")
                .asLong();
        node.callWithCondition("PUT /v1/config/retentionBytes", "{'value':1000000}")
                .assertBody("{'metadataVersion':%d}".formatted(version + 1));
        node.callWithCondition("PUT /v1/config/retentionBytes", "{'value':-1}").assertError(409, "REFUSED");
        assertThat(node.call("GET /v1/config")
                        .assertSuccess()
                        .get("retentionBytes")
                        .asInt())
                .isEqualTo(1_000_000);
        node.callWithCondition("PUT /v1/config/preferredLeaderZone", "{'value':'zone-9'}")
                .assertError(409, "REFUSED");
        node.callWithCondition("PUT /v1/config/preferredLeaderZone", "{'value':''}")
                .assertSuccess();
        assertThat(node.call("GET /v1/config")
                        .assertSuccess()
                        .get("preferredLeaderZone")
                        .asString())
                .isEmpty();

        int targetId = cluster.awaitLeader(0) % 3 + 1;
        node.call("POST /v1/shards/0/leader", "{'node':%d}".formatted(targetId)).assertSuccess();
        node.callUntil(
                "GET /v1/status",
                "",
                response -> response.body().at("/shards/0/leader").asInt() == targetId);
    }

    @Test
    void replacesFailedNode() throws Exception {
        node.callUntil("GET /v1/nodes/2/safe-to-stop", "", response -> response.status() == 200);
        cluster.crashNode(3);
        node.call("GET /v1/nodes/2/safe-to-stop").assertError(409, "REFUSED");
        node.call("DELETE /v1/nodes/3").assertError(409, "REFUSED");

        node.callWithCondition("POST /v1/nodes/3/replace", startNewNode()).assertSuccess();
        removeThirdNode();
    }

    @Test
    void addsNodeAndDrainsAnother() throws Exception {
        node.callWithCondition("POST /v1/nodes/3/drain").assertError(409, "REFUSED");
        node.callWithCondition("POST /v1/nodes", startNewNode()).assertSuccess();
        node.callWithCondition("POST /v1/nodes/3/drain").assertSuccess();
        removeThirdNode();
        assertThat(JsonClient.of(cluster, 3).call("GET /v1/status").body().get("shards"))
                .as("the replicas of the removed node")
                .isEmpty();
    }

    @Test
    void refusesANodeThatIsNotRunning() throws Exception {
        String body = startNewNode();
        cluster.crashNode(4);

        for (String path : List.of("/v1/nodes", "/v1/nodes/3/replace")) {
            assertThat(node.callWithCondition("POST " + path, body).body().toString())
                    .contains("REFUSED", "node 4", "does not answer");
        }
        assertThat(node.call("GET /v1/cluster").assertSuccess().get("nodes")).hasSize(3);
    }

    private String startNewNode() throws IOException {
        NodeInfo info = cluster.startNewNode().toNodeInfo();
        return "{'id':%d,'host':'%s','clientPort':%d,'httpPort':%d,'peerPort':%d}"
                .formatted(info.id(), info.host(), info.clientPort(), info.httpPort(), info.peerPort());
    }

    private void removeThirdNode() throws InterruptedException {
        node.callUntil("DELETE /v1/nodes/3", "", response -> response.status() == 428);
        node.callWithCondition("DELETE /v1/nodes/3").assertSuccess();
        assertThat(node.call("GET /v1/cluster").assertSuccess().get("nodes").findValuesAsString("id"))
                .containsExactly("1", "2", "4");
    }
}
