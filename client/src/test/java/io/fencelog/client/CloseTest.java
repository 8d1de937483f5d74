package io.fencelog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.Committed;
import io.fencelog.api.ErrorCode;
import io.fencelog.api.Outcome;
import io.fencelog.api.Unknown;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CloseTest {
    private static final byte[] KEY = {1};

    private final AcknowledgingNode node = new AcknowledgingNode(1);
    private final ClientBuilder builder = FencelogClient.builder()
            .servers(node.getAddress())
            .requestTimeout(Duration.ofSeconds(40))
            .deadline(Duration.ofSeconds(40));

    @AfterEach
    void closeNode() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForKeyedAppends(boolean usesClient) {
        Function<Request, Reply> responder = node.responder;
        AtomicInteger attemptCount = new AtomicInteger();
        node.responder = request -> request instanceof Command.Append && attemptCount.incrementAndGet() <= 6
                ? new Reply.Failure(ErrorCode.OVERLOADED, "scripted")
                : responder.apply(request);
        try (FencelogTransport transport = builder.connectTransport()) {
            FencelogClient client = transport.connectClient("engine").join();
            CompletableFuture<Outcome> append = (usesClient ? client : transport).append(KEY, KEY, "payment-1");
            Runnable closer = usesClient ? client::close : transport::close;
            closer.run();
            assertThat(append).isCompletedWithValueMatching(Committed.class::isInstance);
        }
    }

    @Test
    void abandonEndsKeyedAppendsOnASharedTransport() {
        try (FencelogTransport transport = builder.connectTransport()) {
            FencelogClient client = transport.connectClient("engine").join();
            node.ignoringCalls = true;
            CompletableFuture<Outcome> append = client.append(KEY, KEY, "payment-1");
            client.abandon();
            assertThat(append).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(Unknown.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheCallbacksOfOutcomes(boolean closesClient) {
        AtomicInteger storedCount = new AtomicInteger();
        try (FencelogTransport transport = builder.callbackExecutor(
                        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS))
                .connectTransport()) {
            FencelogClient client = transport.connectClient("engine").join();
            client.append(KEY, KEY).thenRun(storedCount::incrementAndGet);
            client.append(KEY, KEY, "payment-1").thenRun(storedCount::incrementAndGet);
            client.appendBatch(List.of(new BatchRecord(KEY, KEY))).thenRun(storedCount::incrementAndGet);
            Runnable closer = closesClient ? client::close : transport::close;
            closer.run();
            assertThat(storedCount).hasValue(3);
        }
    }

    @Test
    void doesNotWaitForTasksQueuedBehindItsCaller() {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try (FencelogTransport transport = builder.callbackExecutor(executor).connectTransport()) {
            CompletableFuture<Outcome> outcome = CompletableFuture.completedFuture(transport)
                    .thenComposeAsync(
                            log -> {
                                CompletableFuture<Outcome> append = log.append(KEY, KEY, "payment-1");
                                log.close();
                                return append;
                            },
                            executor);
            assertThat(outcome).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(Committed.class);
        } finally {
            executor.shutdown();
        }
    }

    @Test
    void closingTransportRefusesTheAppendsOfItsClients() {
        FencelogTransport transport = builder.callbackExecutor(Runnable::run).connectTransport();
        FencelogClient client = transport.connectClient("engine").join();
        PreparedAppend first = client.prepare(KEY, KEY);
        CompletableFuture<PreparedAppend> afterClose = client.append(KEY, KEY).thenApply(outcome -> {
            transport.close();
            return client.prepare(KEY, KEY);
        });
        first.send();
        assertThatThrownBy(afterClose::join).hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void completesFuturesBehindBlockedCallbacks() {
        CountDownLatch completions = new CountDownLatch(19);
        try (FencelogTransport transport = builder.connectTransport()) {
            node.ignoringCalls = true;
            for (long index = completions.getCount(); index > 0; index--) {
                transport.describe(0).whenComplete((description, failure) -> {
                    completions.countDown();
                    awaitLatch(completions);
                });
            }
        }
        assertThat(CompletableFuture.runAsync(() -> awaitLatch(completions))).succeedsWithin(Duration.ofSeconds(20));
    }

    private static void awaitLatch(CountDownLatch latch) {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
