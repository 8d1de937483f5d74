package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.Outcome;
import io.fencelog.api.RecordPage;
import io.fencelog.api.Unknown;
import io.fencelog.api.internal.Futures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Threads, memory limits and life cycle of the socket transport. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportTest {
    private static final byte[] KEY = {1};
    private static final byte[] PAYLOAD = new byte[743];

    private final AcknowledgingNode node = new AcknowledgingNode(2);
    private final ClientBuilder builder =
            FencelogClient.builder().servers(node.getAddress()).clientId("engine");

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void numbersConcurrentAppendsDensely() {
        try (FencelogClient client = builder.connect()) {
            List<CompletableFuture<Outcome>> futures = IntStream.range(0, 20_000)
                    .parallel()
                    .mapToObj(unused -> client.append(KEY, KEY))
                    .toList();
            assertThat(futures.stream()
                            .mapToLong(future -> ((Committed) future.join()).offset())
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.range(0, 20_000).toArray());
        }
    }

    @Test
    void completesOtherAppendsWhileACallbackBlocks() {
        Semaphore release = new Semaphore(0);
        try (FencelogClient client = builder.connect()) {
            PreparedAppend first = client.prepare(KEY, PAYLOAD);
            CompletableFuture<Void> blocked = client.append(KEY, PAYLOAD).thenRun(release::acquireUninterruptibly);
            first.send();
            for (int index = 0; index < 100; index++) {
                assertThat(client.append(KEY, PAYLOAD).join()).isInstanceOf(Committed.class);
            }
            assertThat(blocked).isNotDone();
        } finally {
            release.release();
        }
    }

    @Test
    void refusesAnOversizedRecordAndAFullBufferWithoutUsingASequence() {
        try (FencelogClient client = builder.maxBufferedBytes(2000)
                .requestTimeout(Duration.ofSeconds(10))
                .connect()) {
            assertThatThrownBy(() -> client.append(KEY, new byte[Limits.MAX_PAYLOAD_BYTES + 1]))
                    .hasMessage("payload length=1048577 exceeds the limit of 1048576");
            PreparedAppend first = client.prepare(KEY, PAYLOAD);
            CompletableFuture<?> held =
                    CompletableFuture.allOf(client.append(KEY, PAYLOAD), client.append(KEY, PAYLOAD));
            assertThatThrownBy(() -> client.append(KEY, PAYLOAD))
                    .hasMessageContainingAll("OVERLOADED", "maxBufferedBytes=2000")
                    .satisfies(refusal -> assertThat(refusal.getStackTrace()).isEmpty());
            first.send().join();
            held.join();
            assertThat(client.append(KEY, PAYLOAD).join().requestId().sequence())
                    .isEqualTo(4);
        }
    }

    @Test
    void refusesAWholeBatchWithoutUsingASequenceAndReleasesItsBudget() {
        BatchRecord record = new BatchRecord(KEY, PAYLOAD);
        try (FencelogClient client = builder.maxBufferedBytes(3000)
                .requestTimeout(Duration.ofSeconds(10))
                .connect()) {
            assertThatThrownBy(() -> client.appendBatch(List.of(record, new BatchRecord(new byte[1025], KEY))))
                    .hasMessage("key length=1025 exceeds the limit of 1024");
            assertThatThrownBy(() -> client.appendBatch(Collections.nCopies(10_001, record)))
                    .hasMessage("record count=10001 exceeds the limit of 10000");
            assertThatThrownBy(() -> client.appendBatch(Collections.nCopies(4, record)))
                    .hasMessageContaining("split it");
            PreparedBatch<Outcome> first = client.prepareBatch(List.of(record));
            CompletableFuture<?> held = client.appendBatch(List.of(record, record));
            assertThatThrownBy(() -> client.appendBatch(List.of(record, record)))
                    .hasMessageContaining("OVERLOADED");
            CompletableFuture.allOf(first.send(), held).join();

            assertThat(client.appendBatch(Collections.nCopies(3, record)).join())
                    .map(result -> ((Committed) result.getOrThrow()).offset())
                    .containsExactly(3L, 4L, 5L);
            assertThat(client.appendBatch(List.of()).join()).isEmpty();
        }
    }

    @Test
    void unknownRecordsOfABatchKeepTheirBudgetUntilTheyAreSettled() {
        List<BatchRecord> records = Collections.nCopies(2, new BatchRecord(KEY, PAYLOAD));
        FencelogClient client = builder.maxBufferedBytes(2000)
                .requestTimeout(Duration.ofMillis(200))
                .deadline(Duration.ofSeconds(3))
                .connect();
        PreparedBatch<Outcome> unanswered = client.prepareBatch(records);
        PreparedBatch<Outcome> unsent = client.prepareBatch(records);
        node.ignoringCalls = true;

        assertThat(unanswered.send().join())
                .map(BatchResult::getOrThrow)
                .containsExactlyElementsOf(
                        unanswered.getIds().stream().map(Unknown::new).toList());
        assertThatThrownBy(() -> client.append(KEY, KEY)).hasMessageContaining("OVERLOADED");
        client.abandon();
        assertThat(unsent.send().join()).map(BatchResult::getOrThrow).hasSize(2).hasOnlyElementsOfType(Unknown.class);
    }

    @Test
    void settlesTheAppendsOfAllSharedClientsOnClose() {
        List<CompletableFuture<Outcome>> futures;
        FencelogClient lastClient;
        try (FencelogTransport transport = builder.connectTransport()) {
            List<FencelogClient> clients = Futures.collectShards(10_000, index -> transport.connectClient("c" + index))
                    .join();
            futures = clients.stream().map(client -> client.append(KEY, KEY)).toList();
            lastClient = clients.get(9999);
        }
        assertThat(futures).map(CompletableFuture::join).hasSize(10_000).hasOnlyElementsOfType(Committed.class);
        assertThatThrownBy(() -> lastClient.append(KEY, KEY)).hasMessage("the client with clientId=c9999 is closed");
    }

    @Test
    void completesEveryFutureWhenAbandoned() {
        FencelogClient client = builder.connect();
        node.ignoringCalls = true;
        CompletableFuture<Outcome> append = client.append(KEY, PAYLOAD);
        CompletableFuture<RecordPage> read = client.read(0, 0, 1);
        Subscription subscription = client.subscribe(0, 0, page -> {});
        PreparedAppend unsent = client.prepare(KEY, PAYLOAD);
        client.abandon();
        assertThat(append.join()).isInstanceOf(Unknown.class);
        assertThat(unsent.send().join()).isInstanceOf(Unknown.class);
        assertThatThrownBy(read::join).hasMessageContaining("closed");
        assertThatThrownBy(subscription.getCompletion()::join).hasMessageContaining("closed");
    }

    @Test
    void closesFromACallbackOnTheIoThread() {
        FencelogClient client = builder.callbackExecutor(Runnable::run).connect();
        PreparedAppend first = client.prepare(KEY, PAYLOAD);
        CompletableFuture<String> threadName = client.append(KEY, PAYLOAD).thenApply(outcome -> {
            client.close();
            return Thread.currentThread().getName();
        });
        first.send();
        assertThat(threadName.join()).startsWith("fencelog-client");
    }

    @Test
    void namesTheServerThatRefusesTheConnection() {
        node.close();
        assertThatThrownBy(builder::connect)
                .isInstanceOf(FencelogException.class)
                .hasMessageContainingAll(node.getAddress(), "refused");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void completesBlockingCallbacksOnFewThreads(boolean nestsCalls) {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (FencelogClient client =
                builder.requestTimeout(Duration.ofSeconds(10)).connect()) {
            PreparedAppend first = client.prepare(KEY, KEY);
            List<CompletableFuture<Outcome>> appends = IntStream.range(0, 5000)
                    .mapToObj(index -> client.append(KEY, KEY))
                    .toList();
            CompletableFuture<Outcome> last = client.append(KEY, KEY);
            List<CompletableFuture<Outcome>> callbacks = appends.stream()
                    .map(append -> append.thenApply(outcome -> {
                        threads.add(Thread.currentThread());
                        return (nestsCalls
                                        ? client.append(KEY, KEY).thenCompose(inner -> client.append(KEY, KEY))
                                        : last)
                                .join();
                    }))
                    .toList();
            first.send();

            assertThat(Futures.collectResults(callbacks).join()).hasOnlyElementsOfType(Committed.class);
            assertThat(threads.size()).isLessThan(100);
        }
    }

    @Test
    void opensSessionsOnDemandOnASharedTransport() {
        Function<Request, Reply> responder = node.responder;
        Queue<Request> requests = new ConcurrentLinkedQueue<>();
        node.responder = request -> {
            requests.add(request);
            return responder.apply(request);
        };
        try (FencelogTransport transport = builder.sessionsOnDemand(true).connectTransport()) {
            transport.connectClient("engine").join();
            assertThat(requests).isNotEmpty().noneMatch(Command.Open.class::isInstance);
        }
    }

    @Test
    void stopsConnectingWhenInterrupted() {
        node.ignoringCalls = true;
        Thread.currentThread().interrupt();
        assertThatThrownBy(builder::connect)
                .isInstanceOf(FencelogException.class)
                .hasMessageContaining("interrupted");
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void rejectsInvalidSettings() {
        assertThatThrownBy(() -> builder.servers("localhost")).hasMessage("server=\"localhost\" is not HOST:PORT");
        assertThatThrownBy(() -> builder.servers("[::1]:1, localhost:70000"))
                .hasMessage("server port=70000 exceeds the limit of 65535");
        assertThatThrownBy(() -> builder.clientId("a b")).hasMessageContaining("clientId");
        assertThatThrownBy(builder.requestTimeout(Duration.ZERO)::connect)
                .hasMessageContaining("requestTimeoutMillis=0");
        assertThatThrownBy(FencelogClient.builder()::connectTransport).hasMessageContaining("servers is not set");
    }
}
