package io.fencelog.protocol;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Converts the reply of a log read to records. */
public final class RecordPages {
    private RecordPages() {}

    /** Decodes at most {@code maxRecords} records from {@code fromOffset} on. */
    public static RecordPage decodePage(int shard, long fromOffset, int maxRecords, Reply.Entries entries) {
        List<LogRecord> records = new ArrayList<>();
        SessionId session = null;
        for (AppliedEntry entry : entries.entries()) {
            AppliedRecordCursor cursor = new AppliedRecordCursor(entry);
            while (records.size() < maxRecords && cursor.next()) {
                if (cursor.getOffset() >= fromOffset) {
                    if (session == null || !cursor.getBatch().hasSession(session)) {
                        session = cursor.getBatch().decodeSession();
                    }
                    records.add(toLogRecord(shard, session, cursor));
                }
            }
        }
        return new RecordPage(
                Collections.unmodifiableList(records),
                fromOffset + records.size(),
                entries.endOffset(),
                entries.generation());
    }

    /** Decodes all records that {@code entry} applied. */
    public static List<LogRecord> decodeRecords(int shard, AppliedEntry entry) {
        return decodeRecords(shard, new AppliedRecordCursor(entry), Long.MIN_VALUE, Long.MAX_VALUE);
    }

    /** Advances {@code cursor} past its last record. */
    static List<LogRecord> decodeRecords(int shard, AppliedRecordCursor cursor, long fromOffset, long endOffset) {
        List<LogRecord> records = new ArrayList<>();
        while (cursor.next()) {
            if (fromOffset <= cursor.getOffset() && cursor.getOffset() < endOffset) {
                records.add(toLogRecord(shard, cursor.getBatch().decodeSession(), cursor));
            }
        }
        return records;
    }

    private static LogRecord toLogRecord(int shard, SessionId session, AppliedRecordCursor cursor) {
        RecordBatch batch = cursor.getBatch();

        int payloadIndex = batch.getPayloadIndex();
        return new LogRecord(
                cursor.getOffset(),
                new RequestId(session.clientId(), shard, session.epoch(), batch.getSequence()),
                cursor.getTimestampMillis(),
                Arrays.copyOfRange(batch.getArray(), batch.getKeyIndex(), payloadIndex),
                Arrays.copyOfRange(batch.getArray(), payloadIndex, payloadIndex + batch.getPayloadLength()),
                cursor.copyResult(),
                KeyedBatch.findIdempotencyKey(batch),
                cursor.getCreatedAtMillis());
    }
}
