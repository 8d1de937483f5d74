package io.fencelog.storage.segment;

import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Finds the records of a {@link Request.ReadRecords} in one task of the reader. Their offsets only ascend or only descend, so it opens each
 * segment once, reads each block once, and copies only their entries.
 */
final class RecordSearch {
    /** About 120 blocks. It bounds the time for which other reads wait. */
    private static final long MAX_READ_BYTES = 8 << 20;

    private final HistoryView view;
    private final RecordSelection selection;
    private final long minOffset;
    private long readBytes;

    private RecordSearch(HistoryView view, Request.ReadRecords read, long minOffset) {
        this.view = view;
        this.minOffset = minOffset;
        selection = new RecordSelection(view.replica().shard(), read);
    }

    /** Ends before the first record that is below {@code minOffset}, or that {@code view} lacks. */
    static RecordSearch run(HistoryView view, Request.ReadRecords read, long minOffset) throws IOException {
        RecordSearch search = new RecordSearch(view, read, minOffset);
        boolean isFound = true;
        while (isFound && search.hasNext()) {
            isFound = search.searchMemory() || search.searchSegment();
        }
        return search;
    }

    List<LinkedRecord> records() {
        return selection.getRecords();
    }

    /** Returns the size of the blocks that were searched. */
    long readBytes() {
        return readBytes;
    }

    private boolean searchMemory() {
        for (MemoryBlock block : view.unwritten()) {
            if (isNextIn(block.extent())) {
                readBytes += block.getBodyBytes();
                boolean isFound = true;
                while (isFound && isNextIn(block.extent())) {
                    isFound = selection.addEntries(block.decodeEntries(selection.getNextOffset()), minOffset);
                }
                return isFound;
            }
        }
        return false;
    }

    private boolean searchSegment() throws IOException {
        List<Segment> segments = view.getSegmentsFrom(0, selection.getNextOffset() + 1);
        int previousCount = records().size();
        return !segments.isEmpty()
                && view.readSegment(segments.get(0), reader -> {
                    BlockTable table = reader.readBlockTable();
                    boolean isFound = true;
                    while (isFound && hasNext()) {
                        isFound = searchBlock(reader, table, table.findBlock(0, selection.getNextOffset() + 1));
                    }
                    return records().size() > previousCount;
                });
    }

    private boolean searchBlock(SegmentReader reader, BlockTable table, int block) throws IOException {
        if (block == table.getBlockCount() || !isNextIn(table.getExtent(block))) {
            return false;
        }
        ByteBuffer body = reader.readBody(table, block);
        readBytes += body.limit();
        boolean isFound = true;
        while (isFound && isNextIn(table.getExtent(block))) {
            isFound = selection.addEntries(reader.loadEntryAt(body, selection.getNextOffset()), minOffset);
        }
        return isFound;
    }

    private boolean hasNext() {
        return selection.getNextOffset() >= minOffset && readBytes < MAX_READ_BYTES;
    }

    private boolean isNextIn(Extent extent) {
        long offset = selection.getNextOffset();
        return offset >= Math.max(minOffset, extent.firstOffset()) && offset < extent.endOffset();
    }
}
