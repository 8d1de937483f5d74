package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.Never;
import io.fencelog.api.Outcome;
import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that arrive late, twice or ahead of their time, at a shard with six records of client {@code engine}. */
@Timeout(120)
class DelayedChangeTest {
    private static final String SAVE = "PUT /v1/shards/0/consumers/audit";
    private static final String TRIM = "POST /v1/shards/0/trim";
    private static final String FENCE = "POST /v1/clients/engine/fence";

    private EmbeddedCluster cluster;
    private JsonClient node;
    private FencelogClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder().nodes(1).shards(1).start();
        node = JsonClient.of(cluster, 1);
        client = connectEngine();
        for (int count = 0; count < 6; count++) {
            appendRecord(client);
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void loweredCheckpointProtectsItsRecordsFromTrimsAndDelayedSaves() throws Exception {
        node.call(SAVE, "{'offset':6}").assertSuccess();
        String conditionalSave = node.addCondition(SAVE, "{'offset':3}");

        client.setCheckpoint("audit", 0, 3).join();

        node.call(SAVE, "{'offset':6}").assertError(428, "CONDITION_REQUIRED");
        node.call(conditionalSave, "{'offset':6}").assertError(409, "FENCED");
        node.call(conditionalSave, "{'offset':1}").assertError(409, "FENCED");
        assertThat(client.trim(0, 6).join().trimOffset()).isEqualTo(3);
    }

    @Test
    void delayedRaiseKeepsALaterAndLowerSave() throws Exception {
        client.setCheckpoint("audit", 0, 1).join();
        String conditionalSave = node.addCondition(SAVE, "{'offset':0}");
        client.setCheckpoint("audit", 0, 3).join();

        node.call(conditionalSave, "{'offset':6}").assertError(409, "FENCED");
        assertThat(client.trim(0, 6).join().trimOffset()).isEqualTo(3);
    }

    @Test
    void raiseWithoutConditionKeepsALaterAndLowerSave() throws Exception {
        node.call(SAVE, "{'offset':1}").assertSuccess();
        node.call(SAVE, "{'offset':1}").assertSuccess();
        node.callWithCondition(SAVE, "{'offset':3}").assertSuccess();

        node.call(SAVE, "{'offset':6}").assertError(428, "CONDITION_REQUIRED");
        assertThat(client.trim(0, 6).join().trimOffset()).isEqualTo(3);
    }

    @Test
    void repeatedChangeSucceedsUntilAnotherFollows() throws Exception {
        client.setCheckpoint("audit", 0, 5).join();
        String conditionalSave = node.addCondition(SAVE, "{'offset':2}");
        node.call(conditionalSave, "{'offset':2}").assertSuccess();

        node.call(conditionalSave, "{'offset':2}").assertSuccess();
        client.setCheckpoint("audit", 0, 4).join();
        node.call(conditionalSave, "{'offset':2}").assertError(409, "FENCED");
    }

    @Test
    void concurrentSavesOfOneClientApplyInCallOrder() {
        LongStream.of(1, 2, 3, 6, 5, 1, 2, 4)
                .mapToObj(offset -> client.setCheckpoint("audit", 0, offset))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(client.describe(0).join().checkpoints()).containsEntry("audit", 4L);
    }

    @Test
    void reportsSessionClosedOnlyAfterTheLastCommittedSequence() throws Exception {
        node.call("POST /v1/resolve", "{'requestId':'engine:0:1:7'}").assertSuccess();
        node.call("POST /v1/append", "{'requestId':'engine:0:1:8','key':'','payload':''}")
                .assertSuccess();
        node.call("POST /v1/resolve", "{'requestId':'engine:0:1:10'}").assertSuccess();
        node.callWithCondition(FENCE).assertSuccess();

        node.call("POST /v1/resolve", "{'requestId':'engine:0:1:7'}").assertBody("{'outcome':'never'}");
        for (int sequence = 9; sequence <= 11; sequence++) {
            node.call("POST /v1/resolve", "{'requestId':'engine:0:1:" + sequence + "'}")
                    .assertBody("{'outcome':'never','sessionClosed':true}");
        }
    }

    @Test
    void repeatedTrimDeletesNothingMoreAfterACheckpointMoved() throws Exception {
        node.call(SAVE, "{'offset':2}").assertSuccess();
        String conditionalTrim = node.addCondition(TRIM, "{'beforeOffset':6}");
        node.call(conditionalTrim, "{'beforeOffset':6}").assertSuccess();
        node.callWithCondition(SAVE, "{'offset':5}").assertSuccess();

        node.call(conditionalTrim, "{'beforeOffset':6}").assertSuccess();
        node.call(TRIM, "{'beforeOffset':6}").assertError(428, "CONDITION_REQUIRED");

        assertThat(client.describe(0).join().trimOffset()).isEqualTo(2);
    }

    @Test
    void repeatedFenceLeavesTheReplacementProcessRunning() throws Exception {
        String conditionalFence = node.addCondition(FENCE, "");
        for (int attempt = 0; attempt < 2; attempt++) {
            node.call(conditionalFence).assertBody("{'epoch':2,'shardCount':1,'pendingShards':[]}");
        }
        try (FencelogClient replacement = connectEngine()) {
            node.call(conditionalFence).assertError(409, "EPOCH_MISMATCH");
            node.call(FENCE).assertError(428, "CONDITION_REQUIRED");

            assertThat(appendRecord(replacement)).isInstanceOf(Committed.class);
        }
    }

    @Test
    void clientContinuesAfterASequenceFarAheadWasResolved() throws Exception {
        node.call("POST /v1/resolve", "{'requestId':'engine:0:1:1000000'}").assertBody("{'outcome':'never'}");

        assertThat(appendRecord(client)).isInstanceOf(Never.class);
        assertThat(appendRecord(client)).isInstanceOf(Committed.class);
        node.call("POST /v1/append", "{'requestId':'engine:0:1:8','key':'','payload':''}")
                .assertBody("{'outcome':'never','nextSequence':1000001}");
    }

    private FencelogClient connectEngine() {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("engine")
                .connect();
    }

    private static Outcome appendRecord(FencelogClient engine) {
        return engine.append(new byte[1], new byte[1]).join();
    }
}
