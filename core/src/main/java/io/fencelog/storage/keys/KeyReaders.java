package io.fencelog.storage.keys;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link SearchBatch}es on a node's key readers. While the page cache has the pages, a wake-up costs as much as ten searches,
 * so one reader takes a whole batch, and another starts only for a backlog. While reads go to the device, each reader wakes others, so that the device has all of a batch's reads at once. Thread-safe.
 */
final class KeyReaders {
    /** A search of a cached page takes a tenth of this, and a device read several times as long. */
    private static final long MIN_DEVICE_READ_NANOS = 25_000;

    /** A slow search adds this to {@link #slowScore}, and a fast one subtracts 1. A single slow one may only have been preempted. */
    private static final int SLOW_SEARCH_SCORE = 8;

    private static final int MAX_SLOW_SCORE = 3 * SLOW_SEARCH_SCORE;

    private static final long NOT_TIMED = Long.MIN_VALUE;

    private final StorageContext context;
    private final SearchFiles files;
    private final Consumer<SearchBatch> completionListener;
    private final List<Reader> readers;
    private final Queue<SearchBatch> batches = new ConcurrentLinkedQueue<>();

    private final AtomicInteger busyCount = new AtomicInteger();

    /** Above {@link #SLOW_SEARCH_SCORE}, the readers share each batch. A hint, so lost updates do no harm. */
    private volatile int slowScore;

    private record Reader(TaskRunner runner, ByteBuffer page, AtomicBoolean isBusy) {}

    /** {@code completionListener} runs on the event loop. */
    KeyReaders(StorageContext context, SearchFiles files, Consumer<SearchBatch> completionListener) {
        this.context = context;
        this.files = files;
        this.completionListener = completionListener;
        readers = context.keyReaders.stream()
                .map(runner -> new Reader(runner, context.disk.allocateBuffer(Disk.PAGE_BYTES), new AtomicBoolean()))
                .toList();
    }

    void submitBatch(SearchBatch batch) {
        boolean hasBacklog = !batches.isEmpty();
        batches.add(batch);
        if (hasBacklog || slowScore > SLOW_SEARCH_SCORE || busyCount.get() == 0) {
            wakeReader(null);
        }
    }

    /**
     * Prefers the first readers, so that the others need no thread on a node whose reads are cached.
     *
     * @param sharedBatch a batch that another reader has begun, and with which this one helps
     */
    private void wakeReader(@Nullable SearchBatch sharedBatch) {
        for (Reader reader : readers) {
            if (!reader.isBusy.get() && reader.isBusy.compareAndSet(false, true)) {
                busyCount.incrementAndGet();
                reader.runner.execute(() -> runBatches(reader, sharedBatch));
                return;
            }
        }
    }

    private void runBatches(Reader reader, @Nullable SearchBatch sharedBatch) throws IOException {
        if (sharedBatch != null) {
            runSearches(reader, sharedBatch, false);
        }
        for (SearchBatch batch = batches.poll(); batch != null; batch = batches.poll()) {
            batch.prefetchBlocks();
            runSearches(reader, batch, true);
        }
        reader.isBusy.set(false);
        busyCount.decrementAndGet();
        // A batch that arrived since the last poll may have counted on this reader.
        if (!batches.isEmpty()) {
            wakeReader(null);
        }
    }

    /**
     * Only the reader that began a batch times its searches, from the second on. A thread that has just woken up is slow too, so
     * timing it would make each wake-up cause the next.
     */
    private void runSearches(Reader reader, SearchBatch batch, boolean isOwner) throws IOException {
        long previousNanos = NOT_TIMED;
        for (RunSearch search = batch.claimSearch(); search != null; search = batch.claimSearch()) {
            if (slowScore > SLOW_SEARCH_SCORE && batch.hasUnclaimedSearches()) {
                wakeReader(batch);
                previousNanos = previousNanos == NOT_TIMED ? NOT_TIMED : context.time.getMonotonicNanos();
            }
            search.findAnswer(files, reader.page);
            if (isOwner) {
                long nowNanos = context.time.getMonotonicNanos();
                if (previousNanos != NOT_TIMED) {
                    recordSearchTime(nowNanos - previousNanos);
                }
                previousNanos = nowNanos;
            }
            if (batch.finishSearch()) {
                reader.runner.postCompletion(() -> completionListener.accept(batch));
            }
        }
    }

    private void recordSearchTime(long searchNanos) {
        int score = slowScore;
        if (searchNanos >= MIN_DEVICE_READ_NANOS) {
            slowScore = Math.min(MAX_SLOW_SCORE, score + SLOW_SEARCH_SCORE);
        } else if (score > 0) {
            slowScore = score - 1;
        }
    }
}
