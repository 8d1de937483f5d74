package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.file.TaskRunner;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Collects one replica's applied entries in blocks, and decides when to write and fsync them. Event loop only. */
public final class HistoryAppender {
    private static final int MAX_UNSYNCED_MILLIS = 30_000;

    private final SegmentResources resources;
    private final StorageContext context;
    private final int shard;
    private final HistoryCatalog catalog;
    private final SegmentTasks tasks;
    private final Quarantine quarantine;
    private final Consumer<SyncPoint> syncListener;

    private long closedBytes;
    private long unsyncedBytes;

    private long syncDeadlineMillis;
    private long retryMillis;
    private int runningWriteCount;

    private int previousBlockBytes;
    private int previousRowCount;

    HistoryAppender(
            SegmentResources resources,
            int shard,
            HistoryCatalog catalog,
            SegmentTasks tasks,
            Quarantine quarantine,
            Consumer<SyncPoint> syncListener) {
        this.resources = resources;
        this.shard = shard;
        this.catalog = catalog;
        this.tasks = tasks;
        this.quarantine = quarantine;
        this.syncListener = syncListener;
        context = resources.context;
    }

    public void appendApplied(AppliedEntry applied) {
        catalog.advanceApplied(shard, applied);
        BlockBuilder block = catalog.openBlock;
        if (block == null || block.getNextIndex() != applied.entry().index()) {
            closeBlock();
            block = new BlockBuilder(
                    shard, applied, resources.blockArrays.takeArray(previousBlockBytes), previousRowCount / 8 * 9);
            catalog.openBlock = block;
        }
        block.addEntry(applied);
        if (block.getEntryBytes() >= context.options.blockBytes()) {
            closeBlock();
        }
        addUnsyncedBytes(EntryBlocks.getEncodedBytes(applied));
    }

    private void closeBlock() {
        if (catalog.openBlock != null) {
            MemoryBlock block = catalog.openBlock.createView();
            catalog.openBlock = null;
            catalog.closedBlocks.add(block);
            previousBlockBytes = block.getBodyBytes();
            previousRowCount = block.sequenceRows().getRowCount();
            addClosedBytes(block.getBodyBytes());
        }
    }

    public void tick(long nowMillis) {
        if (runningWriteCount > 0 || nowMillis < retryMillis || quarantine.isPending()) {
            return;
        }
        if (unsyncedBytes == 0) {
            return;
        }
        if (unsyncedBytes >= (long) SegmentWriter.MAX_UNSYNCED_WRITES * context.options.ioBytes()
                || nowMillis >= syncDeadlineMillis) {
            sync(isSynced -> {});
        } else if (!catalog.closedBlocks.isEmpty()) {
            writeClosedBlocks(
                    () -> {
                        tasks.writer.writeBackBlocks();
                        return true;
                    },
                    result -> {});
        }
    }

    /** Makes the applied entries durable. {@code callback} may run at once, and receives false if space ran out. */
    public void sync(Consumer<Boolean> callback) {
        if (unsyncedBytes == 0 && runningWriteCount == 0) {
            callback.accept(true);
        } else if (quarantine.isPending()) {
            callback.accept(false);
        } else {
            long index = catalog.appliedIndex;
            long bytes = unsyncedBytes;
            unsyncedBytes = 0;
            closeBlock();
            writeClosedBlocks(() -> tasks.writer.sync(index), syncPoint -> {
                syncPoint.ifPresentOrElse(syncListener, () -> addUnsyncedBytes(bytes));
                callback.accept(syncPoint.isPresent());
            });
        }
    }

    /** Writes the closed blocks, then runs {@code nextStep} in the same task. */
    private <T> void writeClosedBlocks(TaskRunner.IoSupplier<T> nextStep, Consumer<Optional<T>> callback) {
        List<MemoryBlock> blocks = List.copyOf(catalog.closedBlocks);
        long index =
                blocks.isEmpty() ? 0 : catalog.closedBlocks.getLast().extent().lastIndex();
        long lastKeptIndex = blocks.isEmpty() ? Long.MAX_VALUE : catalog.lastReadableIndex;
        runningWriteCount++;
        tasks.submitWrite(
                () -> {
                    if (lastKeptIndex != Long.MAX_VALUE) {
                        tasks.cutter.removeEntriesAfter(lastKeptIndex);
                    }
                    tasks.writer.appendApplied(blocks);
                    return nextStep.get();
                },
                result -> {
                    runningWriteCount--;
                    if (result.isPresent()) {
                        if (lastKeptIndex != Long.MAX_VALUE) {
                            catalog.lastReadableIndex = Long.MAX_VALUE;
                            resources.isPlanStale = true;
                            catalog.updateGaps();
                        }
                        releaseBlocks(index);
                        removeBlocksThrough(index);
                    } else {
                        retryMillis = context.time.getMonotonicMillis() + StorageContext.RETRY_MILLIS;
                        catalog.updateGaps();
                    }
                    callback.accept(result);
                });
    }

    /** Lets later blocks reuse the arrays of the written ones, except those that a read or another write may still use. */
    private void releaseBlocks(long writtenIndex) {
        for (MemoryBlock block : catalog.closedBlocks) {
            Extent extent = block.extent();
            if (runningWriteCount == 0
                    && extent.firstIndex() > catalog.sharedIndex
                    && extent.lastIndex() <= writtenIndex) {
                resources.blockArrays.releaseArray(block);
            }
        }
    }

    void removeBlocksThrough(long index) {
        while (!catalog.closedBlocks.isEmpty()
                && catalog.closedBlocks.element().extent().lastIndex() <= index) {
            addClosedBytes(-catalog.closedBlocks.remove().getBodyBytes());
        }
    }

    void addUnsyncedBytes(long bytes) {
        if (unsyncedBytes == 0) {
            syncDeadlineMillis = context.time.getMonotonicMillis() + MAX_UNSYNCED_MILLIS;
        }
        unsyncedBytes += bytes;
    }

    /** One block that waits for the next tick is no sign of a slow disk, so it does not count as backlog. */
    private void addClosedBytes(int bytes) {
        resources.backlogBytes -= Math.max(0, closedBytes - context.options.blockBytes());
        closedBytes += bytes;
        resources.backlogBytes += Math.max(0, closedBytes - context.options.blockBytes());
    }
}
