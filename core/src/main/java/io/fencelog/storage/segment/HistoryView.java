package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.storage.disk.DiskFile;
import io.fencelog.storage.disk.FileSource;
import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.file.FileHeader;
import io.fencelog.storage.file.ReplicaId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;

/**
 * An immutable view of a replica's history, and the blocking reads on it.
 *
 * @param segments in log order
 * @param unwritten entries that wait for the segment writer, in log order; they may be in a segment too
 * @param lastReadableIndex later entries in {@code segments} are skipped
 */
record HistoryView(
        FileSource disk,
        ChunkPrefetcher prefetcher,
        FileHeader header,
        ReplicaId replica,
        List<Segment> segments,
        List<MemoryBlock> unwritten,
        long lastReadableIndex) {
    /** A read within one segment. */
    @FunctionalInterface
    interface SegmentRead<T> {
        T run(SegmentReader reader) throws IOException;
    }

    /** Receives entry blocks in log order, and returns whether to continue. */
    @FunctionalInterface
    private interface BlockVisitor {
        boolean visit(SegmentReader reader, BlockTable table, int block) throws IOException;
    }

    <T> T readSegment(Segment segment, SegmentRead<T> read) throws IOException {
        try (SegmentReader reader = new SegmentReader(disk, prefetcher, replica, segment, lastReadableIndex)) {
            return read.run(reader);
        } catch (DamagedFileException e) {
            throw new DamagedSegmentException(segment, e);
        }
    }

    List<AppliedEntry> readByOffset(long fromOffset, int maxRecords, int maxBytes) throws IOException {
        OffsetCollector collector = new OffsetCollector(fromOffset, maxRecords, maxBytes, unwritten);
        visitBlocks(
                0,
                fromOffset + 1,
                (reader, table, block) ->
                        collector.addUnwrittenBefore(table.getExtent(block).firstIndex())
                                && collector.addAll(reader.readEntries(table, block)));
        collector.addUnwrittenBefore(Long.MAX_VALUE);
        return collector.getEntries();
    }

    List<LogEntry> readLog(long previousIndex, int maxBytes) throws IOException {
        LogCollector collector = new LogCollector(previousIndex, maxBytes);
        visitBlocks(previousIndex, 0, (reader, table, block) -> collector.addAll(reader.readEntries(table, block)));
        for (MemoryBlock block : unwritten) {
            if (!block.extent().isBefore(previousIndex, 0) && !collector.addAll(block.decodeEntries())) {
                break;
            }
        }
        return collector.getEntries();
    }

    /** Returns whole blocks, which may reach beyond the range; the receiver drops the excess. */
    ExportedHistory exportBlocks(long fromIndex, long toIndex, long fromOffset, int chunkBytes) throws IOException {
        HistoryChunk chunk = new HistoryChunk(header);
        visitBlocks(
                fromIndex,
                fromOffset,
                (reader, table, block) -> table.getExtent(block).firstIndex() <= toIndex
                        && chunk.addBlock(reader.readBlock(table, block), reader.getLastIndex(table, block))
                                < chunkBytes);
        if (chunk.isEmpty()) {
            unwritten.stream()
                    .filter(block -> !block.extent().isBefore(fromIndex, fromOffset)
                            && block.extent().firstIndex() <= toIndex)
                    .findFirst()
                    .ifPresent(block -> chunk.addBlock(
                            block.encodeBlock(Blocks.allocateBlock(block.getBodyBytes())),
                            block.extent().lastIndex()));
        }
        return new ExportedHistory(chunk.encode(), chunk.getNextIndex());
    }

    /**
     * Verifies about {@code maxBytes} of {@code segment} from {@code fromIndex} on, and its metadata if that includes
     * its start. Returns the index after the last verified entry.
     */
    long verifySegment(Segment segment, long fromIndex, long maxBytes) throws IOException {
        return readSegment(segment, reader -> {
            if (fromIndex <= segment.extent().firstIndex()) {
                reader.verifyMetadata(header);
            }
            BlockTable table = reader.readBlockTable();
            long nextIndex = fromIndex;
            long verifiedBytes = 0;
            for (int block = table.findBlock(fromIndex, 0);
                    block < table.getBlockCount() && verifiedBytes < maxBytes;
                    block++) {
                verifiedBytes += reader.verifyBlock(table, block);
                nextIndex = reader.getLastIndex(table, block) + 1;
            }
            return nextIndex;
        });
    }

    /** Like {@link #verifySegment}, but reads an open segment through {@link #disk} too, not through its writer's file. */
    long scrubSegment(Segment segment, long fromIndex, long maxBytes, Runnable missingFileListener) throws IOException {
        try (DiskFile file = disk.openForReading(segment.getFileName(replica).toString())) {
            return verifySegment(segment.withOpenFile(file), fromIndex, maxBytes);
        } catch (NoSuchFileException e) {
            // This call reports a missing sealed file. An open one is readable without its name, and may be sealed by
            // now.
            missingFileListener.run();
            return verifySegment(segment, fromIndex, maxBytes);
        }
    }

    /** Passes the stored entries from {@code fromIndex} through {@code toIndex} to {@code consumer}. */
    void readByIndex(long fromIndex, long toIndex, Consumer<AppliedEntry> consumer) throws IOException {
        visitBlocks(fromIndex, 0, (reader, table, block) -> {
            for (AppliedEntry applied : reader.readEntries(table, block)) {
                if (applied.entry().index() >= fromIndex && applied.entry().index() <= toIndex) {
                    consumer.accept(applied);
                }
            }
            return reader.getLastIndex(table, block) < toIndex;
        });
    }

    /** Reads the entry at {@code index} of {@code segment}, which may lack its data unless {@code needsData}. */
    AppliedEntry readEntry(Segment segment, long index, boolean needsData) throws IOException {
        return readSegment(segment, reader -> {
            BlockTable table = reader.readBlockTable();
            int block = table.findBlock(index, 0);
            EntryBlocks.StoredEntry stored = reader.readStoredEntries(table, block)
                    .get((int) (index - table.getExtent(block).firstIndex()));
            return needsData ? reader.loadEntry(stored) : stored.applied();
        });
    }

    /** Returns the segments that end at or after both {@code index} and {@code offset}. */
    List<Segment> getSegmentsFrom(long index, long offset) {
        return segments.subList(
                Extent.findFirst(
                        segments.size(), position -> segments.get(position).extent(), index, offset),
                segments.size());
    }

    private void visitBlocks(long fromIndex, long fromOffset, BlockVisitor visitor) throws IOException {
        for (Segment segment : getSegmentsFrom(fromIndex, fromOffset)) {
            boolean shouldContinue = readSegment(segment, reader -> {
                BlockTable table = reader.readBlockTable();
                for (int block = table.findBlock(fromIndex, fromOffset); block < table.getBlockCount(); block++) {
                    if (!visitor.visit(reader, table, block)) {
                        return false;
                    }
                }
                return true;
            });
            if (!shouldContinue) {
                return;
            }
        }
    }
}
