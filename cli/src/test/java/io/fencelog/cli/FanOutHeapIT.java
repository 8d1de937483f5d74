package io.fencelog.cli;

import io.fencelog.api.MessagePair;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.client.FencelogClient;
import io.fencelog.harness.cluster.ClusterSpec;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.harness.cluster.TemporaryCluster;
import io.fencelog.testkit.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Records within the fan-out limit, on all shards at once, whose messages together are twice the heap. */
@Timeout(600)
class FanOutHeapIT {
    private static final int SHARD_COUNT = 128;
    private static final int RECORD_COUNT = 2 * SHARD_COUNT;
    private static final int MESSAGES_PER_RECORD = 100;
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final byte[] NO_BYTES = new byte[0];

    /** A client's record sends 2 MB to the next shard. */
    public static final class FanOutMachine implements StateMachine {
        private final byte[] payload = new byte[20_000];
        private int destinationShard;

        @Override
        public void initialize(int shard, int shardCount) {
            destinationShard = (shard + 1) % shardCount;
        }

        @Override
        public byte[] apply(RecordView record) {
            for (int index = 0; !record.isMessage() && index < MESSAGES_PER_RECORD; index++) {
                record.sendMessage(destinationShard, NO_BYTES, payload);
            }
            return NO_BYTES;
        }

        @Override
        public byte[] query(byte[] query) {
            return query;
        }

        @Override
        public long getHeapBytes() {
            return 0;
        }

        @Override
        public Snapshot snapshot() {
            return Snapshot.ofLongs();
        }

        @Override
        public void restore(InputStream input) {}
    }

    @Test
    void everyMessageIsDelivered(@TempDir Path directory) throws IOException {
        try (TemporaryCluster temporary = new TemporaryCluster(directory)) {
            LocalCluster cluster = temporary.start(new ClusterSpec(
                    3,
                    SHARD_COUNT,
                    3,
                    FanOutMachine.class.getName(),
                    null,
                    ClusterSpec.reserveBasePort(3),
                    256,
                    false,
                    false));
            try (FencelogClient client = cluster.createClientBuilder()
                    .clientId("a")
                    .deadline(TIMEOUT)
                    .connect()) {
                CompletableFuture<Void> appends = CompletableFuture.allOf(IntStream.range(0, RECORD_COUNT)
                        .mapToObj(index -> client.append(new byte[] {(byte) index}, NO_BYTES, "record"))
                        .toArray(CompletableFuture<?>[]::new));

                Polling.waitUntil(TIMEOUT, () -> "the delivery of all messages", () -> {
                    cluster.getNodes()
                            .forEach(node -> cluster.getProcess(node.id()).checkRunning());
                    return appends.isDone()
                            && appends.thenApply(unused -> countReceived(client))
                                            .join()
                                    == RECORD_COUNT * MESSAGES_PER_RECORD;
                });
            }
        }
    }

    private static long countReceived(FencelogClient client) {
        return IntStream.range(0, SHARD_COUNT).mapToObj(client::describeMessages).toList().stream()
                .flatMap(pairs -> pairs.join().stream())
                .mapToLong(MessagePair::receivedCount)
                .sum();
    }
}
