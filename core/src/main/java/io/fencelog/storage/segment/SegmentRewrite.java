package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.storage.disk.Disk;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.DiskFullException;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.ReplicaId;
import io.fencelog.storage.file.StorageContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Copies a sealed segment step by step, with the data in place of each reference. No manifest names the open copy, so
 * start-up deletes an incomplete one. Segment writer only.
 */
final class SegmentRewrite {
    final FileName name;
    final DiskFile file;
    final SegmentWriter writer;
    private final StorageContext context;
    private final ArchivePrefetcher prefetcher;
    private final ReplicaId replica;
    private final Segment source;
    private int nextBlock;
    private int stepCount;

    /** The state of a rewrite after a step. */
    enum Status {
        RUNNING,
        /** The source is replaced by its copy, or was removed meanwhile. */
        ENDED,
        /** The source or one of its archives failed verification. */
        DAMAGED,
        /** The source stays, and the copy is deleted. */
        NO_SPACE
    }

    SegmentRewrite(SegmentResources resources, ReplicaId replica, Segment source) throws IOException {
        context = resources.context;
        prefetcher = resources.prefetcher;
        this.replica = replica;
        this.source = source;
        name = replica.getFileName(
                FileName.Kind.OPEN, context.fileIds.allocateStoredId(FileIds.Creator.SEGMENT_WRITER));
        // A copy that cannot be finished would take the last free space from snapshots, again at every attempt.
        if (context.disk.getFreeBytes() < source.getTotalBytes()) {
            throw new DiskFullException(name.toString(), null);
        }
        file = context.openFile(name, Disk.Mode.WRITE);
        writer = new SegmentWriter(name.getFileId(), file);
    }

    /** Copies about {@code ioBytes} of the entries that pass {@code filter}, and returns whether all are copied. */
    boolean copyNextBlocks(Predicate<Extent> filter) throws IOException {
        if (++stepCount % SegmentWriter.MAX_UNSYNCED_WRITES == 0) {
            file.sync();
        }
        try (SegmentReader reader = new SegmentReader(context.disk, prefetcher, replica, source, Long.MAX_VALUE)) {
            BlockTable table = reader.readBlockTable();
            for (long bytes = 0; bytes < context.options.ioBytes() && nextBlock < table.getBlockCount(); nextBlock++) {
                List<AppliedEntry> entries = reader.readEntries(table, nextBlock).stream()
                        .filter(applied -> filter.test(Extent.of(applied)))
                        .toList();
                if (entries.isEmpty()) {
                    continue;
                }
                ByteBuffer block = EntryBlocks.encode(replica.shard(), entries);
                bytes += block.remaining();
                writer.appendBlock(context.header, block, entries, List.of());
            }
            return nextBlock == table.getBlockCount();
        }
    }
}
