package io.fencelog.backup;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.TimeSource;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the number of chunks in flight to the bandwidth. Calls that time out behind too many chunks are sent again, and their
 * duplicate replies then saturate the link. Thread-safe.
 */
final class FetchWindow {
    /** One unavailable shard does not block the others. */
    private static final int MIN_SIZE = 2;

    private static final int INITIAL_SIZE = 4;
    private static final long FAST_FETCH_MILLIS = 1000;
    private static final long SLOW_FETCH_MILLIS = 2000;

    /** A smaller chunk arrives quickly on a slow link too. */
    private static final int MIN_SAMPLE_BYTES = 128 << 10;

    /** A smaller chunk must arrive within its share of {@link #FAST_FETCH_MILLIS}. */
    private static final int FULL_SAMPLE_BYTES = 512 << 10;

    private final TimeSource time;
    private final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
    private int windowSize = INITIAL_SIZE;
    private int inFlightCount;

    FetchWindow(TimeSource time) {
        this.time = time;
    }

    /** Starts {@code fetch} once the window has a free slot, in the order of submission. */
    CompletableFuture<Chunk> submitFetch(Supplier<CompletableFuture<Chunk>> fetch) {
        CompletableFuture<Void> slot = new CompletableFuture<>();
        CompletableFuture<Chunk> result = slot.thenCompose(unused -> {
                    long startMillis = time.getMonotonicMillis();
                    return fetch.get().thenApply(chunk -> {
                        resizeWindow(time.getMonotonicMillis() - startMillis, chunk.bytes().length);
                        return chunk;
                    });
                })
                .whenComplete((reply, failure) -> {
                    releaseSlot();
                    startWaiters();
                });
        synchronized (this) {
            waiters.add(slot);
        }
        startWaiters();
        return result;
    }

    private void startWaiters() {
        for (CompletableFuture<Void> slot = assignSlot(); slot != null; slot = assignSlot()) {
            slot.complete(null);
        }
    }

    private synchronized @Nullable CompletableFuture<Void> assignSlot() {
        if (inFlightCount >= windowSize || waiters.isEmpty()) {
            return null;
        }
        inFlightCount++;
        return waiters.remove();
    }

    private synchronized void releaseSlot() {
        inFlightCount--;
    }

    private synchronized void resizeWindow(long fetchMillis, int chunkBytes) {
        long maxFastMillis = FAST_FETCH_MILLIS * Math.min(chunkBytes, FULL_SAMPLE_BYTES) / FULL_SAMPLE_BYTES;
        if (fetchMillis < maxFastMillis && chunkBytes >= MIN_SAMPLE_BYTES) {
            windowSize = Math.min(BackupJob.CONCURRENT_SHARDS, windowSize + 1);
        } else if (fetchMillis > SLOW_FETCH_MILLIS) {
            windowSize = Math.max(MIN_SIZE, windowSize / 2);
        }
    }
}
