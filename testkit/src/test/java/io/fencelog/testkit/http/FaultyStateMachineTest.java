package io.fencelog.testkit.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Committed;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.client.FencelogClient;
import io.fencelog.testkit.EmbeddedCluster;
import io.fencelog.testkit.Polling;
import io.fencelog.testkit.http.JsonClient.JsonResponse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The effects of a custom state machine that blocks or throws. */
@Timeout(120)
class FaultyStateMachineTest {
    private static final String APPEND_BODY = "{'requestId':'a:0:1:1','key':'','payload':'%s'}";

    private static final CompletableFuture<byte[]> APPLY_RESULT = new CompletableFuture<>();

    /** Has one defect in each method. */
    public static final class FaultyMachine implements StateMachine {
        private int shard;

        @Override
        public void initialize(int shard, int shardCount) {
            this.shard = shard;
        }

        /** An empty payload blocks the node's event loop until the test supplies the result. */
        @Override
        public byte[] apply(RecordView record) {
            return record.getPayloadLength() == 0 ? APPLY_RESULT.join() : new byte[0];
        }

        /** Uses one stack frame per byte, like a recursive parser on deeply nested input. */
        @Override
        public byte[] query(byte[] query) {
            return new byte[] {(byte) sumBytes(query, 0)};
        }

        private static int sumBytes(byte[] bytes, int index) {
            return index == bytes.length ? 0 : bytes[index] + sumBytes(bytes, index + 1);
        }

        @Override
        public Snapshot snapshot() {
            return switch (shard) {
                case 0 -> throw new IllegalStateException("cannot freeze");
                case 1 ->
                    output -> {
                        throw new IllegalStateException("cannot encode");
                    };
                case 2 ->
                    output -> {
                        throw new IOException("cannot serialize");
                    };
                default -> Snapshot.ofLongs();
            };
        }

        @Override
        public void restore(InputStream input) {}
    }

    @Test
    void stackOverflowFailsOnlyItsQuery() throws Exception {
        try (EmbeddedCluster cluster = startCluster(1)) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");

            node.call("POST /v1/shards/0/query", "{'query':'%s'}".formatted("A".repeat(1 << 20)))
                    .assertError(400, "INVALID_REQUEST");
            node.call("POST /v1/append", APPEND_BODY.formatted("AAAA")).assertSuccess();
        }
    }

    @Test
    void failedSnapshotIsReportedAndStopsNoShard() throws Exception {
        try (EmbeddedCluster cluster = startCluster(4);
                FencelogClient client = FencelogClient.builder()
                        .servers(cluster.getServers())
                        .clientId("a")
                        .connect()) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.callWithCondition("PUT /v1/config/snapshotIntervalBytes", "{'value':1024}")
                    .assertSuccess();
            assertThat(appendToShards(client)).hasSize(4);

            node.callUntil(
                    "GET /v1/status",
                    "",
                    response -> Stream.of("cannot freeze", "cannot encode", "cannot serialize")
                            .allMatch(response.body().toString()::contains));
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "a snapshot of shard 3",
                    () -> cluster.getService(1).getStatus().node().replicas().stream()
                            .anyMatch(replica ->
                                    replica.shard() == 3 && replica.snapshotIndex() > 0 && replica.problem() == null));

            assertThat(appendToShards(client)).hasSize(4);
        }
    }

    @Test
    void reportsStallAndEndsWaitingCallWithoutVerdict() throws Exception {
        try (EmbeddedCluster cluster = startCluster(1)) {
            JsonClient node = JsonClient.of(cluster, 1);
            node.openFirstSession("a");
            try {
                CompletableFuture<JsonResponse> append = node.sendOnce("POST /v1/append", APPEND_BODY.formatted(""));
                JsonResponse status = node.callUntil(
                        "GET /v1/status",
                        "",
                        response -> response.body().get("maxLoopLagMillis").asLong() > 1000);
                assertThat(status.body().get("healthy").asBoolean()).isFalse();
                node.sendOnce("GET /readyz", "").join().assertError(503, "UNAVAILABLE");
                append.join().assertError(503, "UNAVAILABLE");
            } finally {
                APPLY_RESULT.complete(new byte[0]);
            }
            node.call("POST /v1/resolve", "{'requestId':'a:0:1:1'}")
                    .assertBody("{'outcome':'committed','shard':0,'offset':0,'result':'','duplicate':true}");
        }
    }

    private static EmbeddedCluster startCluster(int shardCount) throws IOException {
        return EmbeddedCluster.builder()
                .nodes(1)
                .shards(shardCount)
                .stateMachine(FaultyMachine.class)
                .start();
    }

    /** Returns the shards that committed a record. */
    private static Set<Integer> appendToShards(FencelogClient client) {
        return IntStream.range(0, 16)
                .mapToObj(key ->
                        client.append(new byte[] {(byte) key}, new byte[2048]).join())
                .filter(Committed.class::isInstance)
                .map(outcome -> outcome.requestId().shard())
                .collect(Collectors.toSet());
    }
}
