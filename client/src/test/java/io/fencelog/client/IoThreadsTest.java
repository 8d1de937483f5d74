package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.Outcome;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A transport with three I/O threads. */
class IoThreadsTest {
    private static final int THREAD_COUNT = 3;
    private static final byte[] PAYLOAD = new byte[100];

    private final AcknowledgingNode node = new AcknowledgingNode(6);
    private final Set<Thread> completingThreads = ConcurrentHashMap.newKeySet();
    private final ClientBuilder builder = FencelogClient.builder()
            .servers(node.getAddress())
            .ioThreads(THREAD_COUNT)
            .deadline(Duration.ofSeconds(60))
            .callbackExecutor(task -> {
                completingThreads.add(Thread.currentThread());
                task.run();
            });

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void dividesShardsAmongTheThreadsAndClosesAfterAllOutcomes() {
        List<CompletableFuture<Outcome>> outcomes;
        FencelogTransport transport = builder.connectTransport();
        try (transport) {
            completingThreads.clear();
            outcomes = sendKeyedAppends(transport, 1000);
        }

        assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Committed);
        assertThat(completingThreads).hasSize(THREAD_COUNT);
        assertThat(transport.getBacklog()).isEqualTo(new AppendBacklog(0, 0, 0, List.of()));
        assertThat(transport.getSentRecordCount()).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void keepsEachClientOnOneThread() {
        try (FencelogTransport transport = builder.connectTransport()) {
            Set<Thread> clientThreads = ConcurrentHashMap.newKeySet();
            for (int index = 0; index < THREAD_COUNT; index++) {
                FencelogClient client =
                        transport.connectClient("engine-" + index).join();
                completingThreads.clear();
                sendKeyedAppends(client, 100).forEach(CompletableFuture::join);
                client.append(PAYLOAD, PAYLOAD).join();
                assertThat(completingThreads).hasSize(1);
                clientThreads.addAll(completingThreads);
            }
            assertThat(clientThreads).hasSize(THREAD_COUNT);
        }
    }

    @Test
    void threadsShareOneBuffer() {
        CompletableFuture<Boolean> release = holdReplies();
        try (FencelogTransport transport = builder.maxBufferedBytes(20_000).connectTransport()) {
            try {
                assertThatThrownBy(() -> sendKeyedAppends(transport, 23))
                        .hasMessageContaining("maxBufferedBytes=20000");
                assertThat(transport.getBacklog().pendingCount()).isBetween(20L, 22L);
            } finally {
                release.complete(true);
            }
        }
    }

    @Test
    void callbacksOfAllThreadsCanCloseTheTransportAtOnce() {
        CompletableFuture<Boolean> release = holdReplies();
        FencelogTransport transport = builder.connectTransport();
        List<CompletableFuture<Void>> closings = sendKeyedAppends(transport, 100).stream()
                .map(outcome -> outcome.thenRun(transport::close))
                .toList();

        release.complete(true);

        assertThat(closings).allSatisfy(closing -> assertThat(closing).succeedsWithin(Duration.ofSeconds(60)));
    }

    private CompletableFuture<Boolean> holdReplies() {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        Function<Request, Reply> responder = node.responder;
        node.responder = request -> {
            release.join();
            return responder.apply(request);
        };
        return release;
    }

    private static List<CompletableFuture<Outcome>> sendKeyedAppends(LogOperations log, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> log.append(new byte[] {(byte) index}, PAYLOAD, "payment-" + index))
                .toList();
    }
}
