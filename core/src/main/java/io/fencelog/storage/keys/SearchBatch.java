package io.fencelog.storage.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Searches that the event loop collects, that any number of key readers then share, and that complete together. */
final class SearchBatch {
    /** One reader takes about 0.5 ms for this many cached pages, so a long iteration overlaps with its own searches. */
    private static final int MAX_SEARCHES = 256;

    /** Run once this batch and all earlier ones have finished. Event loop only. */
    final List<Runnable> laterTasks = new ArrayList<>();

    /** Event loop only. */
    boolean isFinished;

    private final List<RunSearch> searches = new ArrayList<>();
    private final AtomicInteger claimedCount = new AtomicInteger();
    private final AtomicInteger finishedCount = new AtomicInteger();

    /** Keeps the compiler from removing the loads of {@link #prefetchBlocks}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    void addSearch(RunSearch search) {
        searches.add(search);
    }

    boolean isEmpty() {
        return searches.isEmpty();
    }

    boolean isFull() {
        return searches.size() == MAX_SEARCHES;
    }

    /** Overlaps the cache misses of the searches' tests of their memory filters. */
    void prefetchBlocks() {
        int sum = 0;
        for (RunSearch search : searches) {
            sum += search.prefetchBlock();
        }
        prefetchedSum = sum;
    }

    /** Returns a search that no other reader gets, or null if none remains. */
    @Nullable
    RunSearch claimSearch() {
        int index = claimedCount.getAndIncrement();
        return index < searches.size() ? searches.get(index) : null;
    }

    boolean hasUnclaimedSearches() {
        return claimedCount.get() < searches.size();
    }

    /** Counts a claimed search as finished, and returns whether it was the last. */
    boolean finishSearch() {
        return finishedCount.incrementAndGet() == searches.size();
    }

    void runCallbacks() {
        for (RunSearch search : searches) {
            search.runCallback();
        }
    }
}
