package io.fencelog.protocol;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordLink;
import io.fencelog.api.RequestId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** An applied record, and its links in the order in which the state machine added them. */
public record LinkedRecord(LogRecord record, List<RecordLink> links) {
    /** Decodes all records that {@code entry} applied. */
    public static List<LinkedRecord> decodeAll(int shard, AppliedEntry entry) {
        return decodeRange(shard, entry, entry.firstOffset(), entry.getEndOffset());
    }

    /** Decodes the records of {@code entry} from {@code fromOffset} up to {@code endOffset}, and only steps over the others. */
    static List<LinkedRecord> decodeRange(int shard, AppliedEntry entry, long fromOffset, long endOffset) {
        AppliedRecordCursor cursor = new AppliedRecordCursor(entry);
        List<LogRecord> records = RecordPages.decodeRecords(shard, cursor, fromOffset, endOffset);
        List<List<RecordLink>> links = LinkBuffer.decodeLinks(entry, cursor.getResultEndIndex(), fromOffset, endOffset);
        return IntStream.range(0, records.size())
                .mapToObj(index -> new LinkedRecord(records.get(index), links.get(index)))
                .toList();
    }

    /** Returns the links with {@code chainId}, or else the {@linkplain RecordLink#PRIMARY primary} ones. */
    public List<RecordLink> findLinks(long chainId) {
        long id = links.stream().anyMatch(link -> link.chainId() == chainId) ? chainId : RecordLink.PRIMARY;
        return links.stream().filter(link -> link.chainId() == id).toList();
    }

    LinkedRecord truncatePayload(int maxBytes) {
        return record.payload().length <= maxBytes
                ? this
                : new LinkedRecord(record.withPayload(Arrays.copyOf(record.payload(), maxBytes)), links);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(record.offset());
        output.writeUTF(record.requestId().clientId());
        output.writeLong(record.requestId().epoch());
        output.writeLong(record.requestId().sequence());
        output.writeLong(record.timestampMillis());
        for (byte[] bytes : List.of(record.key(), record.payload(), record.result())) {
            output.writeShort(bytes.length);
            output.write(bytes);
        }
        output.writeUTF(Objects.requireNonNullElse(record.idempotencyKey(), ""));
        output.writeLong(record.createdAtMillis());
        output.writeByte(links.size());
        for (RecordLink link : links) {
            output.writeLong(link.chainId());
            output.writeLong(link.previousOffset());
            output.writeLong(link.value());
        }
    }

    static LinkedRecord readFrom(int shard, DataInput input) throws IOException {
        long offset = input.readLong();
        RequestId id = new RequestId(input.readUTF(), shard, input.readLong(), input.readLong());
        long timestampMillis = input.readLong();
        byte[] key = readBytes(input);
        byte[] payload = readBytes(input);
        byte[] result = readBytes(input);
        String idempotencyKey = input.readUTF();
        long createdAtMillis = input.readLong();
        List<RecordLink> links = new ArrayList<>();
        for (int remaining = input.readByte(); remaining > 0; remaining--) {
            links.add(new RecordLink(input.readLong(), input.readLong(), input.readLong()));
        }
        return new LinkedRecord(
                new LogRecord(
                        offset,
                        id,
                        timestampMillis,
                        key,
                        payload,
                        result,
                        idempotencyKey.isEmpty() ? null : idempotencyKey,
                        createdAtMillis),
                links);
    }

    private static byte[] readBytes(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readUnsignedShort()];
        input.readFully(bytes);
        return bytes;
    }
}
