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
import java.util.function.Consumer;

/**
 * Runs {@link SearchBatch}es on a node's key readers. A batch wakes one reader, which is cheapest while the page cache has
 * the pages. While reads go to the device, each reader wakes others, so that the device has all of a batch's reads at once. Thread-safe.
 */
final class KeyReaders {
    /** A search of a cached page takes a tenth of this, and a device read several times as long. */
    private static final long MIN_DEVICE_READ_NANOS = 25_000;

    /** The readers work in parallel until this many consecutive searches were fast. */
    private static final int PARALLEL_SEARCH_COUNT = 8;

    private final StorageContext context;
    private final SearchFiles files;
    private final Consumer<SearchBatch> completionListener;
    private final List<Reader> readers;
    private final Queue<SearchBatch> batches = new ConcurrentLinkedQueue<>();

    /** A hint, so lost updates do no harm. */
    private volatile int remainingParallelCount;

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
        batches.add(batch);
        wakeReader();
    }

    /** Prefers the first readers, so that the others need no thread on a node whose reads are cached. */
    private void wakeReader() {
        for (Reader reader : readers) {
            if (!reader.isBusy.get() && reader.isBusy.compareAndSet(false, true)) {
                reader.runner.execute(() -> runBatches(reader));
                return;
            }
        }
    }

    private void runBatches(Reader reader) throws IOException {
        for (SearchBatch batch = batches.peek(); batch != null; batch = batches.peek()) {
            runSearches(reader, batch);
            batches.remove(batch);
        }
        reader.isBusy.set(false);
        // A batch that arrived since the last peek may have found every reader busy.
        if (!batches.isEmpty()) {
            wakeReader();
        }
    }

    private void runSearches(Reader reader, SearchBatch batch) throws IOException {
        for (RunSearch search = batch.claimSearch(); search != null; search = batch.claimSearch()) {
            int parallelCount = remainingParallelCount;
            if (parallelCount > 0 && batch.hasUnclaimedSearches()) {
                wakeReader();
            }
            long startNanos = context.time.getMonotonicNanos();
            search.findAnswer(files, reader.page);
            boolean isSlow = context.time.getMonotonicNanos() - startNanos >= MIN_DEVICE_READ_NANOS;
            if (isSlow || parallelCount > 0) {
                remainingParallelCount = isSlow ? PARALLEL_SEARCH_COUNT : parallelCount - 1;
            }
            if (batch.finishSearch()) {
                reader.runner.postCompletion(() -> completionListener.accept(batch));
            }
        }
    }
}
