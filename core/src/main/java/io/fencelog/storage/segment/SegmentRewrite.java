package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a segment step by step with a copy that has neither references nor trimmed entries. No manifest names the open
 * copy, so start-up deletes an incomplete one.
 */
final class SegmentRewrite {
    private final SegmentResources resources;
    private final StorageContext context;
    private final SegmentTasks tasks;
    private final HistoryWriter history;
    private final Quarantine quarantine;
    private final Segment planned;
    private final Predicate<Extent> isTrimmed;
    private final Runnable endListener;

    // Segment writer only.
    private @Nullable SegmentWriter copy;
    private @Nullable Segment source;
    private long nextIndex;
    private int stepCount;
    private long nextMeasuredIndex;
    private long measuredBytes;

    @FunctionalInterface
    private interface BlockConsumer {
        void acceptBlock(MemoryBlock block) throws IOException;
    }

    SegmentRewrite(
            SegmentResources resources,
            SegmentTasks tasks,
            Quarantine quarantine,
            Segment planned,
            Predicate<Extent> isTrimmed,
            Runnable endListener) {
        this.resources = resources;
        context = resources.context;
        this.tasks = tasks;
        history = tasks.writer;
        this.quarantine = quarantine;
        this.planned = planned;
        this.isTrimmed = isTrimmed;
        this.endListener = endListener;
    }

    /** {@code callback} receives whether steps remain, or nothing if space ran out. A damaged source becomes a gap. */
    void submitStep(Consumer<Optional<Boolean>> callback) {
        tasks.<Runnable>submitWrite(
                () -> {
                    boolean hasMoreSteps = false;
                    try {
                        hasMoreSteps = copyNextBlocks();
                        return hasMoreSteps
                                ? () -> callback.accept(Optional.of(true))
                                : () -> {
                                    endListener.run();
                                    callback.accept(Optional.of(false));
                                };
                    } catch (DamagedSegmentException e) {
                        return () -> quarantine.quarantineSegment(e, () -> callback.accept(Optional.of(false)));
                    } finally {
                        if (!hasMoreSteps && copy != null) {
                            history.releaseCopy(copy);
                        }
                    }
                },
                completion -> completion
                        .orElse(() -> callback.accept(Optional.empty()))
                        .run());
    }

    private boolean copyNextBlocks() throws IOException {
        history.deleteSegments(isTrimmed);
        Segment current = history.findCurrent(planned);
        if (current == null || (source != null && !current.equals(source))) {
            return false;
        }
        Segment sealed = history.sealIfOpen(current);
        source = sealed;
        // A copy that cannot be finished would take the last free space from snapshots, again at every attempt.
        if (copy == null && context.disk.getFreeBytes() < sealed.getTotalBytes() && measureNextBlocks(sealed)) {
            return true;
        }
        SegmentWriter target = copy == null ? history.createWriter() : copy;
        copy = target;
        if (++stepCount % SegmentWriter.MAX_UNSYNCED_WRITES == 0) {
            target.getFile().sync();
        }
        nextIndex = readRetainedBlocks(
                sealed, nextIndex, block -> target.appendBlock(context.header, block, resources.getBlockBuffer(block)));
        if (nextIndex > sealed.extent().lastIndex()) {
            history.replaceSegment(sealed, target);
            return false;
        }
        return true;
    }

    /**
     * Adds to {@code measuredBytes}, and returns whether blocks remain. It reads them, because no index has the size of the
     * entries that a block refers to.
     *
     * @throws DiskFullException as soon as the copy is known to exceed the free space
     */
    private boolean measureNextBlocks(Segment sealed) throws IOException {
        if (nextMeasuredIndex == 0) {
            // The header and the indexes of the source bound those of the copy.
            measuredBytes = history.createView()
                    .readSegment(
                            sealed,
                            reader ->
                                    sealed.fileBytes() - reader.readBlockTable().getBytesFrom(0));
        }
        nextMeasuredIndex = readRetainedBlocks(
                sealed, nextMeasuredIndex, block -> measuredBytes += block.getBodyBytes() + Blocks.OVERHEAD_BYTES);
        if (context.disk.getFreeBytes() < measuredBytes) {
            throw new DiskFullException("the copy of " + sealed.extent(), null);
        }
        return nextMeasuredIndex <= sealed.extent().lastIndex();
    }

    /** Passes about {@code ioBytes} of untrimmed entries from {@code fromIndex} on to {@code consumer}, and returns the next index. */
    private long readRetainedBlocks(Segment sealed, long fromIndex, BlockConsumer consumer) throws IOException {
        HistoryView view = history.createView();
        return view.readSegment(sealed, reader -> {
            BlockTable table = reader.readBlockTable();
            int block = table.findBlock(fromIndex, 0);
            for (long bytes = 0; bytes < context.options.ioBytes() && block < table.getBlockCount(); block++) {
                if (!isTrimmed.test(table.getExtent(block))) {
                    List<AppliedEntry> entries = reader.readEntries(table, block);
                    entries.removeIf(applied -> isTrimmed.test(Extent.of(applied)));
                    MemoryBlock retained = MemoryBlock.of(view.replica().shard(), entries);
                    bytes += retained.getBodyBytes();
                    consumer.acceptBlock(retained);
                }
            }
            return reader.getLastIndex(table, block - 1) + 1;
        });
    }
}
