package io.fencelog.protocol.codec;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.codec.sbe.BundleDecoder;
import io.fencelog.protocol.codec.sbe.BundleEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of a {@link PeerMessage.Bundle} once, however many peers it goes to. The entries of a decoded bundle
 * share one array. A field is an unsigned LEB128 varint, unless it is marked as a little-endian int64, or as bytes, which follow their length.
 *
 * <pre>
 * row:           type, shard + 1, term, one of the following by type
 * AppendEntries: previousIndex, previousTerm, previousChecksum, commitIndex, readRound, replyRequired, entryCount;
 *                per entry: term, kind, bytes data
 * AppendReply:   int64 bootId, accepted, index, indexTerm, readRound, recovering, rejoinRequested, historyComplete
 * ResultQuery:   index
 * ResultReport:  index, int64 resultsHash, backlogMillis, copied
 * QueryCheck:    commitIndex, index, checkId, int64 answerHash, recovery, queryCount; per query: bytes query
 * QueryReport:   checkTerm, checkId, index, int64 answerHash, copied, bytes answer
 * CommitRequest: int64 leaderBootId, index, requiredCount, nearCount, followerCount; per follower: nodeId
 * StoredNotice:  int64 leaderBootId, index
 * </pre>
 */
final class BundleCodec {
    private static final LogEntry.Kind[] ENTRY_KINDS = LogEntry.Kind.values();
    private static final int APPEND_ENTRIES = 0;
    private static final int APPEND_REPLY = 1;
    private static final int RESULT_QUERY = 2;
    private static final int RESULT_REPORT = 3;
    private static final int QUERY_CHECK = 4;
    private static final int QUERY_REPORT = 5;
    private static final int COMMIT_REQUEST = 6;
    private static final int STORED_NOTICE = 7;

    private final BundleEncoder encoder = new BundleEncoder();
    private final BundleDecoder decoder = new BundleDecoder();

    /** Holds the rows of {@link #encodedBundle}. */
    private final RowWriter writer = new RowWriter();

    private PeerMessage.@Nullable Bundle encodedBundle;

    @SuppressWarnings("ReferenceEquality") // The sender passes the same object for every peer that gets these rows.
    void encode(PeerMessage.Bundle bundle, MessageOutput output) {
        if (bundle != encodedBundle) {
            writer.clear();
            for (RaftMessage.Row row : bundle.rows()) {
                encodeRow(row);
            }
            encodedBundle = bundle;
        }
        output.begin(encoder).putRows(writer.getArray(), 0, writer.getLength());
    }

    PeerMessage.Bundle decode(MessageInput input) {
        input.begin(decoder);
        List<RaftMessage.Row> rows = new ArrayList<>();
        for (RowReader reader = new RowReader(input.readBytes()); reader.hasRemaining(); ) {
            rows.add(decodeRow(reader));
        }
        return new PeerMessage.Bundle(rows);
    }

    private void encodeRow(RaftMessage.Row row) {
        if (row instanceof RaftMessage.AppendEntries append) {
            encodeAppend(append);
        } else if (row instanceof RaftMessage.AppendReply reply) {
            beginRow(APPEND_REPLY, reply.shard(), reply.term());
            writer.putLong(reply.bootId()).putFlag(reply.accepted()).putVarint(reply.index());
            writer.putVarint(reply.indexTerm()).putVarint(reply.readRound()).putFlag(reply.recovering());
            writer.putFlag(reply.rejoinRequested()).putFlag(reply.historyComplete());
        } else if (row instanceof RaftMessage.ResultQuery query) {
            beginRow(RESULT_QUERY, query.shard(), query.term());
            writer.putVarint(query.index());
        } else if (row instanceof RaftMessage.ResultReport report) {
            beginRow(RESULT_REPORT, report.shard(), report.term());
            writer.putVarint(report.index()).putLong(report.resultsHash());
            writer.putVarint(report.backlogMillis()).putFlag(report.copied());
        } else if (row instanceof RaftMessage.QueryCheck check) {
            beginRow(QUERY_CHECK, check.shard(), check.term());
            writer.putVarint(check.commitIndex()).putVarint(check.index()).putVarint(check.checkId());
            writer.putLong(check.answerHash()).putFlag(check.recovery());
            writer.putVarint(check.queries().size());
            check.queries().forEach(query -> writer.putBytes(query, 0, query.length));
        } else if (row instanceof RaftMessage.QueryReport report) {
            beginRow(QUERY_REPORT, report.shard(), report.term());
            writer.putVarint(report.checkTerm()).putVarint(report.checkId()).putVarint(report.index());
            writer.putLong(report.answerHash()).putFlag(report.copied());
            writer.putBytes(report.answer(), 0, report.answer().length);
        } else if (row instanceof RaftMessage.CommitRequest request) {
            beginRow(COMMIT_REQUEST, request.shard(), request.term());
            writer.putLong(request.leaderBootId()).putVarint(request.index());
            writer.putVarint(request.requiredCount()).putVarint(request.nearCount());
            writer.putVarint(request.followerIds().size());
            request.followerIds().forEach(writer::putVarint);
        } else if (row instanceof RaftMessage.StoredNotice notice) {
            beginRow(STORED_NOTICE, notice.shard(), notice.term());
            writer.putLong(notice.leaderBootId()).putVarint(notice.index());
        }
    }

    private void encodeAppend(RaftMessage.AppendEntries append) {
        beginRow(APPEND_ENTRIES, append.shard(), append.term());
        writer.putVarint(append.previousIndex()).putVarint(append.previousTerm());
        writer.putVarint(Integer.toUnsignedLong(append.previousChecksum()));
        writer.putVarint(append.commitIndex()).putVarint(append.readRound()).putFlag(append.replyRequired());
        writer.putVarint(append.entries().size());
        for (LogEntry entry : append.entries()) {
            writer.putVarint(entry.term()).putVarint(MessageOutput.toOrdinal(entry.kind()));
            writer.putBytes(entry.array(), entry.offset(), entry.length());
        }
    }

    private void beginRow(int type, int shard, long term) {
        writer.putVarint(type).putVarint(shard + 1L).putVarint(term);
    }

    private static RaftMessage.Row decodeRow(RowReader reader) {
        int type = reader.getIntVarint();
        int shard = reader.getIntVarint() - 1;
        long term = reader.getVarint();
        return switch (type) {
            case APPEND_ENTRIES -> decodeAppend(shard, term, reader);
            case APPEND_REPLY ->
                new RaftMessage.AppendReply(
                        shard,
                        term,
                        reader.getLong(),
                        reader.getFlag(),
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getFlag(),
                        reader.getFlag(),
                        reader.getFlag());
            case RESULT_QUERY -> new RaftMessage.ResultQuery(shard, term, reader.getVarint());
            case RESULT_REPORT ->
                new RaftMessage.ResultReport(
                        shard, term, reader.getVarint(), reader.getLong(), reader.getIntVarint(), reader.getFlag());
            case QUERY_CHECK ->
                new RaftMessage.QueryCheck(
                        shard,
                        term,
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getLong(),
                        reader.getFlag(),
                        decodeQueries(reader));
            case QUERY_REPORT ->
                new RaftMessage.QueryReport(
                        shard,
                        term,
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getVarint(),
                        reader.getLong(),
                        reader.getFlag(),
                        reader.getBytes());
            case COMMIT_REQUEST -> decodeCommitRequest(shard, term, reader);
            case STORED_NOTICE -> new RaftMessage.StoredNotice(shard, term, reader.getLong(), reader.getVarint());
            default -> throw new IllegalArgumentException("a bundle has a row of unknown type=" + type);
        };
    }

    private static RaftMessage.Row decodeAppend(int shard, long term, RowReader reader) {
        long previousIndex = reader.getVarint();
        return new RaftMessage.AppendEntries(
                shard,
                term,
                previousIndex,
                reader.getVarint(),
                reader.getIntVarint(),
                reader.getVarint(),
                reader.getVarint(),
                reader.getFlag(),
                decodeEntries(previousIndex, reader));
    }

    private static List<LogEntry> decodeEntries(long previousIndex, RowReader reader) {
        int entryCount = reader.getCount("entryCount");
        List<LogEntry> entries = new ArrayList<>(entryCount);
        for (int number = 1; number <= entryCount; number++) {
            entries.add(
                    reader.getEntry(previousIndex + number, reader.getVarint(), ENTRY_KINDS[reader.getIntVarint()]));
        }
        return entries;
    }

    private static List<byte[]> decodeQueries(RowReader reader) {
        int queryCount = reader.getCount("queryCount");
        List<byte[]> queries = new ArrayList<>(queryCount);
        for (int index = 0; index < queryCount; index++) {
            queries.add(reader.getBytes());
        }
        return queries;
    }

    private static RaftMessage.Row decodeCommitRequest(int shard, long term, RowReader reader) {
        long leaderBootId = reader.getLong();
        long index = reader.getVarint();
        int requiredCount = reader.getIntVarint();
        int nearCount = reader.getIntVarint();
        Integer[] followerIds = new Integer[reader.getCount("followerCount")];
        Arrays.setAll(followerIds, unused -> reader.getIntVarint());
        return new RaftMessage.CommitRequest(
                shard, term, leaderBootId, index, requiredCount, nearCount, List.of(followerIds));
    }
}
