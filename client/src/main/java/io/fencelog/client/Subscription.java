package io.fencelog.client;

import io.fencelog.api.RecordPage;
import io.fencelog.api.internal.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one shard. It asks for each page by offset, so it holds no state on a node and survives any failover. */
public final class Subscription implements AutoCloseable {
    private final IoLoop loop;
    private final PageSource pageSource;
    private final Consumer<RecordPage> listener;
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private volatile long nextOffset;
    private volatile long generation;

    @FunctionalInterface
    interface PageSource {
        CompletableFuture<RecordPage> fetchPage(long fromOffset, long generation);
    }

    Subscription(IoLoop loop, PageSource pageSource, long fromOffset, long generation, Consumer<RecordPage> listener) {
        this.loop = loop;
        this.pageSource = pageSource;
        this.nextOffset = fromOffset;
        this.generation = generation;
        this.listener = listener;
    }

    /**
     * Returns a future that completes on {@link #close}. It fails, and the subscription ends, if the listener throws,
     * the next offset is trimmed, delivered records are lost, the shard never had the generation, or the client is fenced or closed.
     */
    public CompletableFuture<@Nullable Void> getCompletion() {
        return completion.copy();
    }

    /** Stops fetching. A page that is being delivered is not interrupted. */
    @Override
    public void close() {
        completion.complete(null);
    }

    void fetchPage() {
        // Dispatching keeps the listener off the subscribing thread, and the stack flat, if the page is there already.
        pageSource.fetchPage(nextOffset, generation).whenCompleteAsync(this::onPage, loop.createCallbackExecutor());
    }

    private void onPage(@Nullable RecordPage page, @Nullable Throwable failure) {
        if (failure != null && !Futures.isRetriable(failure)) {
            completion.completeExceptionally(Futures.unwrapFailure(failure));
        }
        if (completion.isDone()) {
            return;
        }
        try {
            if (page != null) {
                generation = page.generation();
            }
            if (page != null && !page.records().isEmpty()) {
                listener.accept(page);
                nextOffset = page.nextOffset();
            }
            fetchPage();
        } catch (Throwable e) {
            completion.completeExceptionally(e);
        }
    }
}
