package io.fencelog.storage.segment;

import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The memory and bookkeeping that the histories of all shards share. */
public final class SegmentResources {
    /** The indexes of all open segments may use this fraction of {@code walRetainedBytes}, which follows the heap. */
    private static final int INDEX_BUDGET_DIVISOR = 4;

    private static final int MAX_INDEX_BYTES = 1 << 20;

    final StorageContext context;
    final BlockArrays blockArrays;
    final ChunkPrefetcher prefetcher = new ChunkPrefetcher();

    /** Includes the history of a deleted replica until the deletion is durable. */
    final List<ShardHistory> histories = new CopyOnWriteArrayList<>();

    /** Whether a segment was removed or a WAL file added since the last {@link CompactionPlan}. Event loop only. */
    boolean isPlanStale;

    /** The size of the blocks that wait for the segment writer, beyond one per shard. Event loop only. */
    long backlogBytes;

    private ByteBuffer blockBuffer = ByteBuffer.allocate(0);

    public SegmentResources(StorageContext context) {
        this.context = context;
        blockArrays = new BlockArrays(context.options.blockBytes());
    }

    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns the size of the in-memory indexes at which a segment is sealed. */
    long getMaxIndexBytes() {
        return Math.min(
                MAX_INDEX_BYTES,
                context.options.walRetainedBytes() / INDEX_BUDGET_DIVISOR / Math.max(1, histories.size()));
    }

    /** Returns a cleared buffer for {@code block} that is valid until the next call. Segment writer only. */
    ByteBuffer getBlockBuffer(MemoryBlock block) {
        int bytes = Blocks.OVERHEAD_BYTES + block.getBodyBytes();
        if (blockBuffer.capacity() < bytes) {
            blockBuffer = context.disk.allocateBuffer((int) Disk.alignToPage(2L * bytes));
        }
        return blockBuffer.clear();
    }
}
