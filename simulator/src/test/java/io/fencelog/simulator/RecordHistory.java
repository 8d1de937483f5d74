package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The applied records of one shard and the verdicts given so far. It shares no logic with the session table. */
final class RecordHistory {
    private static final Comparator<RequestId> SESSION_ORDER =
            Comparator.comparingLong(RequestId::epoch).thenComparingLong(RequestId::sequence);

    private final int shard;
    private final LedgerModel ledger;
    private final StatementModel statements;
    private final Coverage coverage;
    private final List<LogRecord> records = new ArrayList<>();
    private final Map<RequestId, LogRecord> recordById = new HashMap<>();
    private final Map<String, RequestId> lastIdByClient = new HashMap<>();
    private final Map<ByteBuffer, RequestId> idByPayload = new HashMap<>();
    private final Set<RequestId> neverIds = new HashSet<>();
    private boolean resultsChecked = true;

    RecordHistory(int shard, LedgerModel ledger, Coverage coverage) {
        this.shard = shard;
        this.ledger = ledger;
        statements = new StatementModel(ledger);
        this.coverage = coverage;
    }

    /** A diverged replica stores wrong results. Verdicts are checked regardless. */
    void setResultsChecked(boolean checked) {
        resultsChecked = checked;
    }

    LedgerModel getLedger() {
        return ledger;
    }

    StatementModel getStatements() {
        return statements;
    }

    /** Checks the records of a statement, unless a diverged replica may have stored others. */
    void checkChain(Request.ReadRecords read, Reply reply) {
        if (resultsChecked) {
            statements.checkChain(read, RecordSelection.Page.decode(shard, reply));
        }
    }

    long getEndOffset() {
        return records.size();
    }

    LogRecord getRecord(long offset) {
        return records.get((int) offset);
    }

    boolean isApplied(RequestId id) {
        return recordById.containsKey(id);
    }

    /** Returns -1 if {@code id} is not applied. */
    long findOffset(RequestId id) {
        LogRecord record = recordById.get(id);
        return record == null ? -1 : record.offset();
    }

    /** Returns whether {@code id} was answered never, or has a record below {@code endOffset}. */
    boolean isSettledBefore(RequestId id, long endOffset) {
        return neverIds.contains(id) || (isApplied(id) && findOffset(id) < endOffset);
    }

    /** Returns the requests with an idempotency key that are applied or were answered never. */
    List<RequestId> findKeyedIds() {
        return Stream.concat(records.stream().map(LogRecord::requestId), neverIds.stream())
                .filter(id -> KeyId.isKeyEpoch(id.epoch()))
                .toList();
    }

    /** {@code machineVersion} is that before {@code entry}. */
    void addEntry(AppliedEntry entry, int machineVersion) {
        for (LinkedRecord linked : LinkedRecord.decodeAll(shard, entry)) {
            addRecord(linked.record());
            statements.addRecord(linked, machineVersion > 1);
        }
        countSkippedBatches(entry);
    }

    /** Lets a test reuse the idempotency key of {@code id}, which has expired. */
    void forgetKey(RequestId id) {
        recordById.remove(id);
        neverIds.remove(id);
    }

    /** Checks a never verdict, now and against every later record. */
    void checkNever(RequestId id) {
        if (isApplied(id)) {
            throw new Violation("verdict-true", "requestId=" + id + " was answered never, but is applied");
        }
        neverIds.add(id);
    }

    /** Checks a committed verdict without details, and returns its record. */
    LogRecord checkCommitted(RequestId id) {
        if (!isApplied(id)) {
            throw new Violation("verdict-true", "requestId=" + id + " was answered committed, but is not applied");
        }
        return recordById.get(id);
    }

    void checkCommitted(RequestId id, long offset, byte[] result) {
        LogRecord record = checkCommitted(id);
        if (record.offset() != offset || !Arrays.equals(record.result(), result)) {
            throw new Violation(
                    "verdict-details",
                    "requestId=%s was answered with offset=%d and result=%s; expected %d and %s"
                            .formatted(
                                    id,
                                    offset,
                                    Arrays.toString(result),
                                    record.offset(),
                                    Arrays.toString(record.result())));
        }
    }

    /** Checks that {@code entries} hold this history's records from {@code fromOffset} on. Returns the next offset. */
    long checkEntries(long fromOffset, List<AppliedEntry> entries) {
        long offset = fromOffset;
        for (LogRecord actual : decodeRecords(fromOffset, entries)) {
            LogRecord expected = records.get((int) offset++);
            if (actual.offset() != expected.offset()
                    || !actual.requestId().equals(expected.requestId())
                    || !Arrays.equals(actual.key(), expected.key())
                    || !Arrays.equals(actual.payload(), expected.payload())
                    || (resultsChecked && !Arrays.equals(actual.result(), expected.result()))) {
                throw new Violation("records-agreement", "read " + actual + "; expected " + expected);
            }
        }
        return offset;
    }

    private void addRecord(LogRecord record) {
        RequestId id = record.requestId();
        if (recordById.put(id, record) != null) {
            throw new Violation("at-most-once", "requestId=" + id + " was applied twice");
        }
        if (neverIds.contains(id)) {
            throw new Violation("verdict-final", "requestId=" + id + " was applied after it was answered never");
        }
        RequestId previousId =
                lastIdByClient.put(MessageStream.of(id).map(Object::toString).orElse(id.clientId()), id);
        if (previousId != null && !KeyId.isKeyEpoch(id.epoch()) && SESSION_ORDER.compare(previousId, id) > 0) {
            throw new Violation("session-order", "requestId=" + id + " was applied after " + previousId);
        }
        RequestId earlierId = idByPayload.put(ByteBuffer.wrap(record.payload()), id);
        if (earlierId != null && !(ledger.isFromPostMissing(earlierId) && ledger.isFromPostMissing(id))) {
            throw new Violation("payment-once", "one payment was applied as " + earlierId + " and as " + id);
        }
        records.add(record);
        ledger.applyRecord(record);
    }

    private void countSkippedBatches(AppliedEntry entry) {
        for (CommandCursor commands = new CommandCursor(entry.entry()); commands.next(); ) {
            if (commands.getType() == CommandCursor.BATCH_TYPE) {
                RecordBatch batch = new RecordBatch().wrap(commands.getData(), commands.getBodyIndex());
                RequestId id = new RequestId(
                        batch.decodeSession().clientId(), shard, batch.getEpoch(), batch.getFirstSequence());
                if (!isApplied(id)) {
                    coverage.count(RareState.RECORD_BEHIND_FENCE);
                } else if (recordById.get(id).offset() < entry.firstOffset()) {
                    coverage.count(RareState.DUPLICATE_RECORD_IN_LOG);
                }
            }
        }
    }

    private List<LogRecord> decodeRecords(long fromOffset, List<AppliedEntry> entries) {
        return RecordPages.decodePage(shard, fromOffset, Integer.MAX_VALUE, new Reply.Entries(0, entries))
                .records();
    }
}
