package io.fencelog.api;

import java.util.List;

/**
 * Records of one shard at consecutive offsets.
 *
 * @param nextOffset where the next read continues
 * @param endOffset the offset after the shard's last record, at the time of the read
 * @param generation the generation of the shard's history. Store it with {@code nextOffset}, and pass both to the next read
 */
public record RecordPage(List<LogRecord> records, long nextOffset, long endOffset, long generation) {
    /** Creates a page of a shard that has never lost history. */
    public RecordPage(List<LogRecord> records, long nextOffset, long endOffset) {
        this(records, nextOffset, endOffset, 0);
    }
}
