package io.fencelog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.ShardMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.server.config.TuningKey;
import io.fencelog.server.security.Caller;
import io.fencelog.server.service.NodeService;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A batch that predicts more messages for a full shard than a node may hold. */
@Timeout(120)
class PredictionLimitTest {
    private static final byte[] NO_BYTES = new byte[0];
    private static final long MAX_STATE_BYTES = 1L << 30;

    /** Fills 110% of the state limit, and predicts 1 MB of messages for each record. */
    public static final class PredictingMachine extends StatelessMachine {
        private final ShardMessage message = new ShardMessage(0, 0, NO_BYTES, new byte[1_000_000]);

        @Override
        public byte[] apply(RecordView record) {
            return NO_BYTES;
        }

        @Override
        public List<ShardMessage> predictMessages(RecordView record) {
            return List.of(message);
        }

        @Override
        public boolean growsState(RecordView record) {
            return false;
        }

        @Override
        public long getHeapBytes() {
            return MAX_STATE_BYTES * 11 / 15;
        }
    }

    private record Payload(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    @Test
    void recordsBeyondTheLimitAreRefusedAndTheMemoryIsReleased() throws IOException {
        try (EmbeddedCluster cluster = EmbeddedCluster.builder()
                .nodes(1)
                .shards(1)
                .stateMachine(PredictingMachine.class)
                .configure(config -> config.withTuning(TuningKey.MAX_STATE_BYTES, MAX_STATE_BYTES)
                        .withTuning(TuningKey.MAX_UNCOMMITTED_BYTES, 16 << 20))
                .start()) {
            callShard(cluster, new Command.GrantEpoch("a", 0, "nonce"));
            Polling.waitUntil(
                    Duration.ofSeconds(60),
                    () -> "the state limit",
                    () -> cluster.getService(1)
                            .getStatus()
                            .node()
                            .problems()
                            .toString()
                            .contains("records that add state"));

            assertThat(callShard(cluster, createAppend(100)))
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure ->
                                    assertThat(failure).isEqualTo(Reply.Failure.ofStateFull(failure.message(), 8, 0)));
            assertThat(callShard(cluster, createAppend(8))).isInstanceOf(Reply.Applied.class);
        }
    }

    private static Request createAppend(int recordCount) {
        return new Command.Append(RecordBatch.encode(
                new SessionId("a", 1), 1, Collections.nCopies(recordCount, new Payload(NO_BYTES, NO_BYTES))));
    }

    private static Reply callShard(EmbeddedCluster cluster, Request request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        cluster.getService(1)
                .submitCalls(List.of(new NodeService.Submission(0, request, reply::complete)), Caller.UNAUTHENTICATED);
        return reply.join();
    }
}
