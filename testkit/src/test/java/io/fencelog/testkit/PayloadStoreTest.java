package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.client.FencelogClient;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.server.config.TuningKey;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A custom state machine that implements only the required methods. */
@Timeout(120)
class PayloadStoreTest {
    private static final int PAYLOAD_BYTES = 16 << 10;
    private static final AtomicBoolean RESTORE_FAILS = new AtomicBoolean();

    /** Keeps every payload, and answers a query with their number. */
    public static final class PayloadStore implements StateMachine {
        private final List<byte[]> payloads = new ArrayList<>();

        @Override
        public byte[] apply(RecordView record) {
            payloads.add(record.copyPayload());
            return new byte[0];
        }

        @Override
        public byte[] query(byte[] query) {
            return new byte[] {(byte) payloads.size()};
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.concat(payloads.stream()
                    .<Snapshot>map(payload -> output -> output.write(payload))
                    .toArray(Snapshot[]::new));
        }

        @Override
        public void restore(InputStream input) throws IOException {
            for (byte[] payload = input.readNBytes(PAYLOAD_BYTES);
                    payload.length > 0;
                    payload = input.readNBytes(PAYLOAD_BYTES)) {
                if (RESTORE_FAILS.get()) {
                    throw new IOException("cannot decode");
                }
                payloads.add(payload);
            }
        }
    }

    @Test
    void unreportedStateReachesTheStateLimit() throws IOException {
        long maxStateBytes = 8 << 20;
        try (EmbeddedCluster cluster = createBuilder()
                        .configure(config -> config.withTuning(TuningKey.MAX_STATE_BYTES, maxStateBytes))
                        .start();
                FencelogClient client = connectClient(cluster)) {
            assertThatThrownBy(() -> Polling.waitUntil(
                            Duration.ofSeconds(60),
                            () -> "a refusal",
                            () -> !(appendPayload(client) instanceof Committed)))
                    .hasMessageContaining("tuning.maxStateBytes");
        }
    }

    @Test
    void failedRestoreHaltsOnlyItsReplicaAndLosesNothing() throws IOException {
        try (EmbeddedCluster cluster = createBuilder().start();
                FencelogClient client = connectClient(cluster)) {
            IntStream.range(0, 20).forEach(index -> appendPayload(client));
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "a snapshot",
                    () -> hasReplica(cluster, replica -> replica.snapshotIndex() > 0));
            appendPayload(client);

            RESTORE_FAILS.set(true);
            restartNode(cluster);
            RESTORE_FAILS.set(false);

            assertThat(hasReplica(
                            cluster,
                            replica -> String.valueOf(replica.problem()).contains("cannot decode")))
                    .isTrue();
            assertThat(client.query(1, new byte[0]).join()).containsExactly(0);
            restartNode(cluster);
            assertThat(client.query(0, new byte[0]).join()).containsExactly(21);
            assertThat(client.read(0, 0, 100).join().records()).hasSize(21);
        }
    }

    private static EmbeddedCluster.Builder createBuilder() {
        return EmbeddedCluster.builder().nodes(1).shards(2).stateMachine(PayloadStore.class);
    }

    private static FencelogClient connectClient(EmbeddedCluster cluster) {
        return FencelogClient.builder()
                .servers(cluster.getServers())
                .clientId("a")
                .connect();
    }

    /** The empty key belongs to shard 0. */
    private static Outcome appendPayload(FencelogClient client) {
        return client.append(new byte[0], new byte[PAYLOAD_BYTES]).join();
    }

    private static void restartNode(EmbeddedCluster cluster) throws IOException {
        cluster.restartNode(1);
        cluster.awaitLeader(1);
    }

    private static boolean hasReplica(EmbeddedCluster cluster, Predicate<ReplicaStatus> condition) {
        return cluster.getService(1).getStatus().node().replicas().stream()
                .anyMatch(replica -> replica.shard() == 0 && condition.test(replica));
    }
}
