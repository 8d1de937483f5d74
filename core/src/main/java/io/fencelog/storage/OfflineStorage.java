package io.fencelog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A data directory that a tool fills before the node's first start. The tool's threads block, and reach the storage through its event loop. */
public interface OfflineStorage extends Closeable {
    /** Only an operation of this interface may use the result. Its changes are durable when {@link #close} returns. */
    Storage getStorage();

    /** Starts {@code operation} on the event loop once earlier writes leave room, and returns what it passes to its callback. */
    <T> T awaitResult(Consumer<Consumer<T>> operation) throws IOException;

    default void awaitCompletion(Consumer<Runnable> operation) throws IOException {
        this.<Boolean>awaitResult(callback -> operation.accept(() -> callback.accept(true)));
    }

    default <T> T callOnLoop(Supplier<T> operation) throws IOException {
        return awaitResult(callback -> callback.accept(operation.get()));
    }

    default void runOnLoop(Runnable operation) throws IOException {
        awaitCompletion(callback -> {
            operation.run();
            callback.run();
        });
    }
}
