package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.ShardDescription;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CheckpointQueueTest {
    private static final Reply OUTAGE = new Reply.Failure(ErrorCode.UNAVAILABLE, "scripted");

    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final ClientBuilder builder = FencelogClient.builder().servers(node.getAddress());
    private final Queue<Long> savedOffsets = new ConcurrentLinkedQueue<>();

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void waitingSaveHasItsOwnDeadline() {
        try (FencelogTransport transport =
                builder.deadline(Duration.ofSeconds(6)).connectTransport()) {
            node.responder = request -> OUTAGE;
            CompletableFuture<ShardDescription> first = transport.setCheckpoint("audit", 0, 1);
            CompletableFuture<ShardDescription> second = CompletableFuture.completedFuture(2L)
                    .thenComposeAsync(
                            offset -> transport.setCheckpoint("audit", 0, offset),
                            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS));
            assertThat(first).failsWithin(Duration.ofSeconds(30));
            node.responder = this::answerRequest;
            second.join();
            assertThat(savedOffsets).containsOnly(2L);
        }
    }

    @Test
    void mergesOnlyValidRaises() {
        try (FencelogTransport transport =
                builder.deadline(Duration.ofSeconds(40)).connectTransport()) {
            node.responder = request -> request instanceof Request.Query ? new Reply.Value(new byte[1]) : OUTAGE;
            List<CompletableFuture<ShardDescription>> saves = new ArrayList<>();
            for (long offset : new long[] {5, 1, 2, 11}) {
                saves.add(transport.setCheckpoint("audit", 0, offset));
            }
            transport.query(0, new byte[1]).join(); // The I/O thread has queued every save.
            node.responder = this::answerRequest;
            assertThat(saves.get(3))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContaining("INVALID_REQUEST");
            saves.subList(0, 3).forEach(CompletableFuture::join);
            assertThat(savedOffsets.stream().distinct()).containsExactly(5L, 2L);
        }
    }

    private Reply answerRequest(Request request) {
        if (request instanceof Command.SetCheckpoint change) {
            savedOffsets.add(change.offset());
        }
        return new Reply.ShardInfo(0, 10, new TreeMap<>(), 7);
    }
}
