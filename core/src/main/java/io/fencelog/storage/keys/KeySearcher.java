package io.fencelog.storage.keys;

import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Collects the lookups of all shards that need a read, and passes them to the {@link KeyReaders} in batches, so that the event
 * loop pays for one wake-up and one completion per batch. Event loop only.
 */
final class KeySearcher {
    private final StorageContext context;
    private final SearchFiles files;
    private final KeyReaders readers;

    /** The started batches from the oldest unfinished one on. */
    private final Deque<SearchBatch> startedBatches = new ArrayDeque<>();

    private SearchBatch openBatch = new SearchBatch();

    KeySearcher(StorageContext context) {
        this.context = context;
        files = new SearchFiles(context);
        readers = new KeyReaders(context, files, this::finishBatch);
    }

    void addSearch(RunSearch search) {
        openBatch.addSearch(search);
        if (openBatch.isFull()) {
            startSearches();
        }
    }

    void startSearches() {
        if (!openBatch.isEmpty()) {
            startedBatches.add(openBatch);
            readers.submitBatch(openBatch);
            openBatch = new SearchBatch();
        }
    }

    /** Closes a file that no later search uses, and then runs {@code callback}. The earlier searches end first. */
    void closeFile(FileName name, Runnable callback) {
        runAfterSearches(() -> context.reader.execute(() -> files.closeFile(name), callback));
    }

    /** Runs {@code task} once all searches so far have ended, which may be at once. */
    void runAfterSearches(Runnable task) {
        startSearches();
        if (startedBatches.isEmpty()) {
            task.run();
        } else {
            startedBatches.getLast().laterTasks.add(task);
        }
    }

    private void finishBatch(SearchBatch batch) {
        batch.isFinished = true;
        while (!startedBatches.isEmpty() && startedBatches.element().isFinished) {
            startedBatches.remove().laterTasks.forEach(Runnable::run);
        }
        batch.runCallbacks();
    }
}
