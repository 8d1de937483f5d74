package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.api.Limits;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.codec.sbe.BundleDecoder;
import io.fencelog.protocol.codec.sbe.BundleEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of a {@link PeerMessage.Bundle} once, however many peers it goes to. The entries of a decoded bundle
 * share one array.
 *
 * <pre>
 * row:           int8 type, int32 shard, int64 term, one of the following by type          (little-endian)
 * AppendEntries: int64 previousIndex, int64 previousTerm, int32 previousChecksum, int64 commitIndex, int64 readRound,
 *                int8 replyRequired, int32 entryCount; per entry: int64 term, int8 kind, int32 length, data
 * AppendReply:   int64 bootId, int8 accepted, int64 index, int64 indexTerm, int64 readRound, int8 recovering,
 *                int8 rejoinRequested, int8 historyComplete
 * ResultQuery:   int64 index
 * ResultReport:  int64 index, int64 resultsHash, int32 backlogMillis, int8 copied
 * CommitRequest: int64 leaderBootId, int64 index, int32 requiredCount, int32 nearCount, int32 followerCount; per follower: int32 nodeId
 * StoredNotice:  int64 leaderBootId, int64 index
 * QueryCheck:    int64 commitIndex, int64 index, int64 checkId, int64 answerHash, int8 recovery, int32 queryCount; per query: int32 length, data
 * QueryReport:   int64 checkTerm, int64 checkId, int64 index, int64 answerHash, int8 copied, int32 length, answer
 * </pre>
 */
final class BundleCodec {
    private static final LogEntry.Kind[] ENTRY_KINDS = LogEntry.Kind.values();
    private static final int MAX_ROW_HEADER_BYTES = 54;
    private static final int ENTRY_HEADER_BYTES = 13;
    private static final byte APPEND_ENTRIES = 0;
    private static final byte APPEND_REPLY = 1;
    private static final byte RESULT_QUERY = 2;
    private static final byte RESULT_REPORT = 3;
    private static final byte QUERY_CHECK = 4;
    private static final byte QUERY_REPORT = 5;
    private static final byte COMMIT_REQUEST = 6;
    private static final byte STORED_NOTICE = 7;

    private final BundleEncoder encoder = new BundleEncoder();
    private final BundleDecoder decoder = new BundleDecoder();

    /** Holds the rows of {@link #encodedBundle}. */
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private PeerMessage.@Nullable Bundle encodedBundle;

    @SuppressWarnings("ReferenceEquality") // The sender passes the same object for every peer that gets these rows.
    void encode(PeerMessage.Bundle bundle, MessageOutput output) {
        if (bundle != encodedBundle) {
            buffer.clear();
            for (RaftMessage.Row row : bundle.rows()) {
                encodeRow(row);
            }
            encodedBundle = bundle;
        }
        output.begin(encoder).putRows(buffer.array(), 0, buffer.position());
    }

    PeerMessage.Bundle decode(MessageInput input) {
        input.begin(decoder);
        List<RaftMessage.Row> rows = new ArrayList<>();
        for (ByteBuffer bytes = LittleEndian.wrap(input.readBytes()); bytes.hasRemaining(); ) {
            rows.add(decodeRow(bytes));
        }
        return new PeerMessage.Bundle(rows);
    }

    private void encodeRow(RaftMessage.Row row) {
        reserveBytes(MAX_ROW_HEADER_BYTES);
        buffer.put(getRowType(row)).putInt(row.shard()).putLong(row.term());
        if (row instanceof RaftMessage.AppendEntries append) {
            buffer.putLong(append.previousIndex())
                    .putLong(append.previousTerm())
                    .putInt(append.previousChecksum());
            buffer.putLong(append.commitIndex()).putLong(append.readRound()).put(toFlag(append.replyRequired()));
            buffer.putInt(append.entries().size());
            for (LogEntry entry : append.entries()) {
                reserveBytes(ENTRY_HEADER_BYTES + entry.length());
                buffer.putLong(entry.term()).put(toOrdinal(entry.kind())).putInt(entry.length());
                buffer.put(entry.array(), entry.offset(), entry.length());
            }
        } else if (row instanceof RaftMessage.AppendReply reply) {
            buffer.putLong(reply.bootId()).put(toFlag(reply.accepted())).putLong(reply.index());
            buffer.putLong(reply.indexTerm()).putLong(reply.readRound()).put(toFlag(reply.recovering()));
            buffer.put(toFlag(reply.rejoinRequested())).put(toFlag(reply.historyComplete()));
        } else if (row instanceof RaftMessage.ResultQuery query) {
            buffer.putLong(query.index());
        } else if (row instanceof RaftMessage.ResultReport report) {
            buffer.putLong(report.index()).putLong(report.resultsHash()).putInt(report.backlogMillis());
            buffer.put(toFlag(report.copied()));
        } else if (row instanceof RaftMessage.QueryCheck check) {
            buffer.putLong(check.commitIndex())
                    .putLong(check.index())
                    .putLong(check.checkId())
                    .putLong(check.answerHash());
            buffer.put(toFlag(check.recovery())).putInt(check.queries().size());
            check.queries().forEach(this::encodeBytes);
        } else if (row instanceof RaftMessage.QueryReport report) {
            buffer.putLong(report.checkTerm()).putLong(report.checkId()).putLong(report.index());
            buffer.putLong(report.answerHash()).put(toFlag(report.copied()));
            encodeBytes(report.answer());
        } else if (row instanceof RaftMessage.CommitRequest request) {
            buffer.putLong(request.leaderBootId())
                    .putLong(request.index())
                    .putInt(request.requiredCount())
                    .putInt(request.nearCount())
                    .putInt(request.followerIds().size());
            reserveBytes(request.followerIds().size() * Integer.BYTES);
            request.followerIds().forEach(buffer::putInt);
        } else if (row instanceof RaftMessage.StoredNotice notice) {
            buffer.putLong(notice.leaderBootId()).putLong(notice.index());
        }
    }

    private static byte getRowType(RaftMessage.Row row) {
        if (row instanceof RaftMessage.AppendEntries) {
            return APPEND_ENTRIES;
        } else if (row instanceof RaftMessage.AppendReply) {
            return APPEND_REPLY;
        } else if (row instanceof RaftMessage.QueryCheck) {
            return QUERY_CHECK;
        } else if (row instanceof RaftMessage.QueryReport) {
            return QUERY_REPORT;
        } else if (row instanceof RaftMessage.CommitRequest) {
            return COMMIT_REQUEST;
        } else if (row instanceof RaftMessage.StoredNotice) {
            return STORED_NOTICE;
        }
        return row instanceof RaftMessage.ResultQuery ? RESULT_QUERY : RESULT_REPORT;
    }

    private static RaftMessage.Row decodeRow(ByteBuffer bytes) {
        byte type = bytes.get();
        return switch (type) {
            case APPEND_ENTRIES -> decodeAppend(bytes);
            case APPEND_REPLY -> decodeReply(bytes);
            case RESULT_QUERY -> new RaftMessage.ResultQuery(bytes.getInt(), bytes.getLong(), bytes.getLong());
            case RESULT_REPORT ->
                new RaftMessage.ResultReport(
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getInt(),
                        bytes.get() != 0);
            case QUERY_CHECK ->
                new RaftMessage.QueryCheck(
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.get() != 0,
                        decodeQueries(bytes));
            case QUERY_REPORT ->
                new RaftMessage.QueryReport(
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.get() != 0,
                        decodeBytes(bytes));
            case COMMIT_REQUEST ->
                new RaftMessage.CommitRequest(
                        bytes.getInt(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getLong(),
                        bytes.getInt(),
                        bytes.getInt(),
                        decodeNodeIds(bytes));
            case STORED_NOTICE ->
                new RaftMessage.StoredNotice(bytes.getInt(), bytes.getLong(), bytes.getLong(), bytes.getLong());
            default -> throw new IllegalArgumentException("a bundle has a row of unknown type=" + type);
        };
    }

    private void encodeBytes(byte[] array) {
        reserveBytes(Integer.BYTES + array.length);
        buffer.putInt(array.length).put(array);
    }

    private static byte[] decodeBytes(ByteBuffer bytes) {
        int length = bytes.getInt();
        Limits.checkRange("array length", length, 0, bytes.remaining());
        byte[] array = new byte[length];
        bytes.get(array);
        return array;
    }

    private static List<byte[]> decodeQueries(ByteBuffer bytes) {
        int queryCount = bytes.getInt();
        Limits.checkRange("queryCount", queryCount, 0, bytes.remaining() / Integer.BYTES);
        List<byte[]> queries = new ArrayList<>(queryCount);
        for (int index = 0; index < queryCount; index++) {
            queries.add(decodeBytes(bytes));
        }
        return queries;
    }

    private static List<Integer> decodeNodeIds(ByteBuffer bytes) {
        int nodeCount = bytes.getInt();
        Limits.checkRange("followerCount", nodeCount, 0, bytes.remaining() / Integer.BYTES);
        Integer[] nodeIds = new Integer[nodeCount];
        Arrays.setAll(nodeIds, unused -> bytes.getInt());
        return List.of(nodeIds);
    }

    private void reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer = LittleEndian.wrap(new byte[buffer.position() * 3 / 2 + byteCount])
                    .put(buffer.flip());
        }
    }

    private static RaftMessage.Row decodeAppend(ByteBuffer bytes) {
        int shard = bytes.getInt();
        long term = bytes.getLong();
        long previousIndex = bytes.getLong();
        return new RaftMessage.AppendEntries(
                shard,
                term,
                previousIndex,
                bytes.getLong(),
                bytes.getInt(),
                bytes.getLong(),
                bytes.getLong(),
                bytes.get() != 0,
                decodeEntries(bytes, previousIndex));
    }

    private static List<LogEntry> decodeEntries(ByteBuffer bytes, long previousIndex) {
        int entryCount = bytes.getInt();
        Limits.checkRange("entryCount", entryCount, 0, bytes.remaining() / ENTRY_HEADER_BYTES);
        List<LogEntry> entries = new ArrayList<>(entryCount);
        for (int i = 1; i <= entryCount; i++) {
            long term = bytes.getLong();
            LogEntry.Kind kind = ENTRY_KINDS[bytes.get()];
            int length = bytes.getInt();
            Limits.checkRange("entry length", length, 0, bytes.remaining());
            entries.add(new LogEntry(
                    previousIndex + i, term, kind, bytes.array(), bytes.arrayOffset() + bytes.position(), length));
            bytes.position(bytes.position() + length);
        }
        return entries;
    }

    private static RaftMessage.Row decodeReply(ByteBuffer bytes) {
        return new RaftMessage.AppendReply(
                bytes.getInt(),
                bytes.getLong(),
                bytes.getLong(),
                bytes.get() != 0,
                bytes.getLong(),
                bytes.getLong(),
                bytes.getLong(),
                bytes.get() != 0,
                bytes.get() != 0,
                bytes.get() != 0);
    }
}
