package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.Replies;
import io.fencelog.protocol.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries the result of one call from the I/O thread to its future, which completes on the callback executor. */
final class PendingCall<T> {
    static final int MAX_PENDING_CALLS = 1 << 18;

    private final IoLoop loop;
    private final Executor callbackExecutor;
    private final CompletableFuture<T> future = new CompletableFuture<>();

    private PendingCall(IoLoop loop, Executor callbackExecutor) {
        this.loop = loop;
        this.callbackExecutor = callbackExecutor;
    }

    /** Runs {@code operation} on the I/O thread. It must complete or fail its call exactly once. */
    static <T> CompletableFuture<T> start(IoLoop loop, BiConsumer<ClientCore, PendingCall<T>> operation) {
        int excessCount = loop.getPendingCallCount().incrementAndGet() - MAX_PENDING_CALLS;
        // After an outage, an application resolves every buffered append, and would retry each refusal.
        if (excessCount > 0 && excessCount > loop.getBudget().getMaxAppendCount()) {
            loop.getPendingCallCount().decrementAndGet();
            return CompletableFuture.failedFuture(new FencelogException(
                    ErrorCode.OVERLOADED,
                    "the transport has reached its limit of " + MAX_PENDING_CALLS + " pending calls"));
        }
        return submit(loop, loop.createCallbackExecutor(), operation);
    }

    /** Like {@link #start}, but never refused for the limit. It is for a caller that has one call at a time. */
    static <T> CompletableFuture<T> startUnlimited(IoLoop loop, BiConsumer<ClientCore, PendingCall<T>> operation) {
        loop.getPendingCallCount().incrementAndGet();
        return submit(loop, loop.createCallbackExecutor(), operation);
    }

    static IllegalStateException createClosedException() {
        return new IllegalStateException("the client is closed");
    }

    void complete(T value) {
        completeWith(() -> value);
    }

    /** Completes with a value that is decoded off the I/O thread. */
    void completeWith(Supplier<T> decoder) {
        callbackExecutor.execute(() -> {
            loop.getPendingCallCount().decrementAndGet();
            try {
                future.complete(decoder.get());
            } catch (Throwable e) {
                future.completeExceptionally(e);
            }
        });
    }

    void fail(Reply.Failure failure) {
        completeWith(() -> {
            throw Replies.toException(failure);
        });
    }

    /** Returns a callback that completes this call with the decoded reply, or fails it. */
    Consumer<Reply> decodeReply(Function<Reply, T> decoder) {
        return Replies.splitReply(reply -> completeWith(() -> decoder.apply(reply)), this::fail);
    }

    private static <T> CompletableFuture<T> submit(
            IoLoop loop, Executor callbackExecutor, BiConsumer<ClientCore, PendingCall<T>> operation) {
        PendingCall<T> call = new PendingCall<>(loop, callbackExecutor);
        if (!loop.submit(core -> operation.accept(core, call))) {
            loop.getPendingCallCount().decrementAndGet();
            call.future.completeExceptionally(createClosedException());
        }
        return call.future;
    }
}
