package io.fencelog.backup;

import io.fencelog.node.call.Archive;
import io.fencelog.protocol.AppliedEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Shortens and delays a node's archived pages, so that encoding them leaves the processors to the commits. The readers share one rate
 * equally. Beyond it, a shard's readers get twice as many records as the shard gains, so that one of them catches up at any load. Runs
 * on the event loop. See journal/archived-reads.md.
 */
final class ArchivePacer {
    /** A delayed read occupies the budget of reads, so its page is cut to what the rate allows in this time. */
    private static final int PAGE_MILLIS = 10;

    /** A cheaper page, as for one entry of a statement, does not wait behind those of other readers. */
    private static final int MIN_DELAY_MICROS = 1000;

    /** With the timeout of the fetch, this ends before a client's attempt does. */
    private static final int MAX_DELAY_MILLIS = 400;

    /** A small record takes about as long to encode as one of this size. */
    private static final int MIN_RECORD_BYTES = 256;

    /** Exceeds the records of a full page, and bounds the burst after a time without readers. */
    private static final int MAX_FREE_RECORDS = 16_384;

    private final long bytesPerSecond;
    private final LongFunction<Executor> loopExecutors;
    private final Map<Integer, Allowance> allowancesByShard = new HashMap<>();

    /** The time that the rate needs for the pages that are delayed now. */
    private long backlogMicros;

    /** The records that a shard's growth through {@code endOffset} has exempted from the rate, and that nobody has read yet. */
    private record Allowance(long endOffset, long freeRecordCount) {}

    ArchivePacer(long bytesPerSecond, LongFunction<Executor> loopExecutors) {
        this.bytesPerSecond = bytesPerSecond;
        this.loopExecutors = loopExecutors;
    }

    /** Passes a prefix of {@code page} to {@code callback}, with at least one of its entries. {@code endOffset} is that of the shard. */
    void deliverPage(int shard, long endOffset, Archive.Page page, Consumer<Archive.Page> callback) {
        Allowance allowance = allowancesByShard.getOrDefault(shard, new Allowance(endOffset, 0));
        long growth = Math.max(0, endOffset - allowance.endOffset());
        long freeRecordCount = Math.min(allowance.freeRecordCount() + 2 * growth, MAX_FREE_RECORDS);
        long maxChargedBytes = bytesPerSecond * PAGE_MILLIS / 1000;

        List<AppliedEntry> entries = page.entries();
        long chargedBytes = 0;
        int entryCount = 0;
        while (entryCount < entries.size() && chargedBytes < maxChargedBytes) {
            AppliedEntry entry = entries.get(entryCount++);
            if (entry.recordCount() <= freeRecordCount) {
                freeRecordCount -= entry.recordCount();
            } else {
                chargedBytes +=
                        Math.max(ArchiveReader.countBytes(entry), (long) MIN_RECORD_BYTES * entry.recordCount());
            }
        }
        allowancesByShard.put(shard, new Allowance(endOffset, freeRecordCount));

        Archive.Page prefix = entryCount == entries.size()
                ? page
                : new Archive.Page(
                        page.generation(),
                        entries.subList(0, entryCount),
                        entries.get(entryCount - 1).getEndOffset());
        long costMicros = 1_000_000 * chargedBytes / bytesPerSecond;
        if (costMicros < MIN_DELAY_MICROS) {
            callback.accept(prefix);
            return;
        }
        backlogMicros += costMicros;
        loopExecutors.apply(Math.min(backlogMicros / 1000, MAX_DELAY_MILLIS)).execute(() -> {
            backlogMicros -= costMicros;
            callback.accept(prefix);
        });
    }
}
