package io.fencelog.storage.keys;

import io.fencelog.storage.file.WritePacer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The memory tables of one replica, which it flushes in order. A table stays until its run is published. Event loop only. */
final class MemoryTables {
    private static final int FLUSH_RETRY_MILLIS = 1000;

    private final KeyIndexes node;
    private final RunSet runs;

    /** Oldest first. The last one may be {@link #active}. */
    private final List<MemoryTable> tables = new ArrayList<>();

    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private @Nullable MemoryTable active;
    private long nextFlushMillis;
    private int previousEntryCount;

    private record Waiter(long endOrdinal, Consumer<Boolean> callback) {}

    MemoryTables(KeyIndexes node, RunSet runs) {
        this.node = node;
        this.runs = runs;
    }

    List<MemoryTable> getTables() {
        return tables;
    }

    /** Returns whether the active table is full. */
    boolean addEntry(long ordinal, byte[] entries, int index) {
        if (active == null) {
            active = new MemoryTable(ordinal, node.seed, node.tableChunks, previousEntryCount);
            tables.add(active);
        }
        active.addEntry(entries, index);
        return active.getEntryBytes() >= node.maxTableBytes;
    }

    KeyLookup.@Nullable Settled findVerdict(byte[] id) {
        long hash = KeyEntries.hashId(id, 0, node.seed);
        for (int index = tables.size() - 1; index >= 0; index--) {
            KeyLookup.Settled verdict = tables.get(index).findVerdict(id, hash);
            if (verdict != null && !verdict.isExpired(runs.horizonMillis)) {
                return verdict;
            }
        }
        return null;
    }

    /** See {@link MemoryTable#prefetchSlot}. */
    int prefetchSlot(byte[] array, int index) {
        return active == null ? 0 : active.prefetchSlot(array, index);
    }

    long getActiveBytes() {
        return active == null ? 0 : active.getHeapBytes();
    }

    long getHeapBytes() {
        return tables.isEmpty()
                ? 0
                : tables.stream().mapToLong(MemoryTable::getHeapBytes).sum();
    }

    void startFlush() {
        // Only a full table predicts its successor. One that the budget ends would otherwise keep its slots at their
        // size.
        if (active != null) {
            previousEntryCount = active.getEntryBytes() >= node.maxTableBytes ? active.getEntryCount() : 0;
        }
        active = null;
        flushNext();
    }

    /** Keeps the replay of a long log within the memory budget. Blocks, but leaves the table active while another shard writes. */
    void flushDuringRecovery() throws IOException {
        if (!node.isRecoveryWriting.compareAndSet(false, true)) {
            return;
        }
        try {
            active = null;
            MemoryTable table = tables.get(tables.size() - 1);
            if (runs.startJob(table.fromOrdinal, table.getEndOrdinal()).runDuringRecovery(createStep(table, null))) {
                tables.remove(table);
            }
        } finally {
            node.isRecoveryWriting.set(false);
        }
    }

    void flushNext() {
        if (tables.size() == (active == null ? 0 : 1) || node.context.time.getMonotonicMillis() < nextFlushMillis) {
            return;
        }
        MemoryTable table = tables.get(0);
        nextFlushMillis = Long.MAX_VALUE;
        MemoryFilter filter = runs.filters.getMemoryFilter();
        boolean hasFilter = filter.blockCount > 0;
        RunJob.Step step = createStep(table, hasFilter ? filter : null);
        WritePacer.Job pacerJob = node.context.keyFlushPacer.startJob(0, /* isUrgent= */ node.getBacklogBytes() > 0);
        RunJob.Step pacedStep = writer -> {
            writer.paceWrites(pacerJob);
            return step.addEntries(writer);
        };
        runs.startJob(table.fromOrdinal, table.getEndOrdinal(), run -> {
                    if (hasFilter) {
                        runs.filters.recordAddedRun(filter, run);
                    }
                })
                .runStep(pacedStep, progress -> {
                    pacerJob.finish();
                    boolean isPublished = progress == RunJob.Progress.PUBLISHED;
                    nextFlushMillis = isPublished ? 0 : node.context.time.getMonotonicMillis() + FLUSH_RETRY_MILLIS;
                    if (isPublished) {
                        tables.remove(table);
                        table.releaseChunks();
                    }
                    while (!waiters.isEmpty() && (!isPublished || isFlushed(waiters.element().endOrdinal))) {
                        waiters.remove().callback.accept(isPublished);
                    }
                    flushNext();
                });
    }

    void awaitFlush(long endOrdinal, Consumer<Boolean> callback) {
        if (isFlushed(endOrdinal)) {
            callback.accept(true);
        } else {
            waiters.add(new Waiter(endOrdinal, callback));
        }
    }

    void clear() {
        tables.clear();
        active = null;
        while (!waiters.isEmpty()) {
            waiters.remove().callback.accept(false);
        }
    }

    /** Drops the waiters of a deleted replica too. */
    void close() {
        waiters.clear();
        clear();
    }

    private boolean isFlushed(long endOrdinal) {
        return tables.isEmpty() || tables.get(0).fromOrdinal >= endOrdinal;
    }

    private RunJob.Step createStep(MemoryTable table, @Nullable MemoryFilter filter) {
        long horizonMillis = runs.horizonMillis;
        return writer -> {
            table.writeTo(writer, filter, horizonMillis);
            return true;
        };
    }
}
