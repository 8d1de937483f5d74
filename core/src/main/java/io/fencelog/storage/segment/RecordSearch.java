package io.fencelog.storage.segment;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Request;
import java.io.IOException;
import java.util.List;

/** The records that one task of the reader has found for a {@link Request.ReadRecords}, and the size of the blocks that it read. */
record RecordSearch(List<LinkedRecord> records, long readBytes) {
    /** About 120 blocks. It bounds the time for which other reads wait. */
    private static final long MAX_READ_BYTES = 8 << 20;

    static RecordSearch run(HistoryView view, Request.ReadRecords read, long minOffset) throws IOException {
        RecordSelection selection = new RecordSelection(view.replica().shard(), read);
        long readBytes = 0;
        boolean isFound = true;
        while (isFound && selection.getNextOffset() >= minOffset && readBytes < MAX_READ_BYTES) {
            List<AppliedEntry> entries = view.readBlockAt(selection.getNextOffset());
            readBytes += EntryBlocks.getBodyBytes(entries);
            isFound = selection.addEntries(entries, minOffset);
        }
        return new RecordSearch(selection.getRecords(), readBytes);
    }
}
