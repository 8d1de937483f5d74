package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RequestId;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.io.DataInput;
import java.io.IOException;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The verdict of every sequence of every session that a shard has seen.
 *
 * <p>Invariant: a sequence is committed exactly if it is at most its session's {@code settledThrough} and in no never
 * range. Both only grow, and only while the session is open, so a verdict never changes. Nothing expires.
 */
final class SessionTable {
    /** The {@link #getSettledThrough} of an epoch above all that the shard has seen. */
    static final long UNSEEN = -1;

    /** The {@link #getSettledThrough} of a closed session. */
    static final long CLOSED = Long.MAX_VALUE;

    private static final int SETTLED_THROUGH = 0;
    private static final int NEVER_HEAD = 1;

    /** In {@link #latest} only. The value is negated once the session is closed. */
    private static final int EPOCH = 2;

    /** The session with the highest epoch, by client ID. */
    private final RowTable latest = new RowTable(3);

    /** Tombstones of lower epochs, by row in {@link #latest} and epoch. A session that settled nothing needs none. */
    private final RowTable superseded = new RowTable(2);

    private final NeverRanges neverRanges = new NeverRanges(latest);
    private final RowKey key = new RowKey();

    /**
     * For each loss of history, the highest epoch that may have existed before it. Those sessions no longer change. When a
     * client's epoch passes a bound, {@link #superseded} keeps its last {@link #EPOCH} value under that bound.
     */
    private final NavigableSet<Long> lossBounds = new TreeSet<>();

    private long frozenThroughEpoch;

    /** A sum over each client's epoch and each session's {@code settledThrough} and never ranges. It covers no address. */
    private long contentHash;

    // The last lookup in latest, which one call repeats up to three times. It stays valid, because rows never move.
    private String foundClientId = "";
    private long foundRow = RowTable.NONE;

    /** Opens {@code session} and closes lower epochs, unless its epoch was reached before. Returns whether it is open. */
    boolean open(SessionId session) {
        if (session.epoch() <= frozenThroughEpoch) {
            return false;
        }
        long row = findLatestRow(session);
        if (row == RowTable.NONE) {
            row = latest.addRow(key.setName(session.clientId()));
        }
        if (session.epoch() > getEpoch(row)) {
            recordFrozenEpoch(row);
            if (latest.get(row + SETTLED_THROUGH) > 0) {
                long tombstone = superseded.addRow(key.setPair(row, getEpoch(row)));
                superseded.set(tombstone + SETTLED_THROUGH, latest.get(row + SETTLED_THROUGH));
                superseded.set(tombstone + NEVER_HEAD, latest.get(row + NEVER_HEAD));
            }
            setEpoch(row, session.epoch());
            latest.set(row + SETTLED_THROUGH, 0);
            latest.set(row + NEVER_HEAD, RowTable.NONE);
        }
        return isOpen(row, session.epoch());
    }

    /** Closes {@code session} if it is open. */
    void close(SessionId session) {
        long row = findLatestRow(session);
        if (isOpen(row, session.epoch())) {
            setEpoch(row, -session.epoch());
        }
    }

    /** Makes every unsettled sequence through {@code sequence} never, if {@code session} is open. */
    void fence(SessionId session, long sequence) {
        long row = findLatestRow(session);
        if (isOpen(row, session.epoch()) && sequence > latest.get(row + SETTLED_THROUGH)) {
            long first = latest.get(row + SETTLED_THROUGH) + 1;
            latest.set(row + NEVER_HEAD, neverRanges.addRange(latest.get(row + NEVER_HEAD), first, sequence));
            latest.set(row + SETTLED_THROUGH, sequence);
            long sessionHash = hashSession(latest.readKey(row), session.epoch());
            contentHash += Hashing.hashChange(sessionHash, first - 1, sequence)
                    + NeverRanges.hashRange(sessionHash, first, sequence);
        }
    }

    /**
     * Commits the records of {@code batch} from {@code settledThrough + 1} on, and returns their number. They are a suffix
     * of the batch. It is empty if the session is not open or the batch does not contain that sequence.
     */
    int commitBatch(RecordBatch batch) {
        long row = findLatestRow(batch);
        if (!isOpen(row, batch.getEpoch())) {
            return 0;
        }
        long settledThrough = latest.get(row + SETTLED_THROUGH);
        long lastSequence = batch.getFirstSequence() + batch.getRecordCount() - 1;
        if (batch.getFirstSequence() > settledThrough + 1
                || lastSequence <= settledThrough
                || lastSequence > RequestId.MAX_NUMBER) {
            return 0;
        }
        latest.set(row + SETTLED_THROUGH, lastSequence);
        contentHash += Hashing.hashChange(hashSession(key, batch.getEpoch()), settledThrough, lastSequence);
        return (int) (lastSequence - settledThrough);
    }

    /** Takes the last {@code recordCount} records out of the {@link #commitBatch} that precedes it in the same command. */
    void deferRecords(RecordBatch batch, int recordCount) {
        long row = findLatestRow(batch);
        long lastSequence = latest.get(row + SETTLED_THROUGH);
        latest.set(row + SETTLED_THROUGH, lastSequence - recordCount);
        contentHash += Hashing.hashChange(hashSession(key, batch.getEpoch()), lastSequence, lastSequence - recordCount);
    }

    /** Returns the highest settled sequence, {@link #UNSEEN} or {@link #CLOSED}. */
    long getSettledThrough(SessionId session) {
        long row = findLatestRow(session);
        if (row == RowTable.NONE || session.epoch() > getEpoch(row)) {
            return UNSEEN;
        }
        return latest.get(row + EPOCH) == session.epoch() ? latest.get(row + SETTLED_THROUGH) : CLOSED;
    }

    /** Returns whether the sender at {@code senderIndex} of a {@link KeyedBatch} is closed, superseded or frozen. It allocates nothing. */
    boolean hasSenderEnded(byte[] array, int senderIndex) {
        long epoch = KeyedBatch.getSenderEpoch(array, senderIndex);
        long row = latest.findRow(key.setName(
                array,
                KeyedBatch.getSenderClientIdIndex(senderIndex),
                KeyedBatch.getSenderClientIdLength(array, senderIndex)));
        return hasEnded(row, epoch);
    }

    /** Returns {@code FENCED} if {@code session} has ended, also by a loss of history that may have held its fence, or null. */
    Reply.@Nullable Failure findFence(SessionId session) {
        if (!hasEnded(findLatestRow(session), session.epoch())) {
            return null;
        }
        // A successor that has connected since the loss says nothing about the lost entries.
        return getKnownThrough(session) == Long.MAX_VALUE
                ? session.createFencedFailure()
                : new Reply.Failure(
                        ErrorCode.FENCED,
                        "epoch=%d of clientId=%s has ended, because the shard lost history that may have fenced it; connect again"
                                .formatted(session.epoch(), session.clientId()),
                        new FailureDetails.SessionInLostHistory());
    }

    /** Returns the end of the never range that continues after {@code sequence} in an open {@code session}, or 0. */
    long findNeverThrough(SessionId session, long sequence) {
        long row = findLatestRow(session);
        long rangeEnd = isOpen(row, session.epoch())
                ? neverRanges.findFloorRangeEnd(latest.get(row + NEVER_HEAD), sequence)
                : 0;
        return rangeEnd > sequence ? rangeEnd : 0;
    }

    /** Ends the sessions through {@code epoch} without settling anything, because lost entries may have settled it. */
    void freezeThrough(long epoch) {
        lossBounds.add(epoch);
        frozenThroughEpoch = lossBounds.last();
    }

    /** Returns the highest epoch of {@code clientId} that was opened, or 0. */
    long getLatestEpoch(String clientId) {
        long row = latest.findRow(key.setName(clientId));
        return row == RowTable.NONE ? 0 : getEpoch(row);
    }

    /** Returns the sequence above which the verdicts of {@code session} are lost, or {@link Long#MAX_VALUE}. */
    long getKnownThrough(SessionId session) {
        if (session.epoch() > frozenThroughEpoch) {
            return Long.MAX_VALUE;
        }
        long row = findLatestRow(session);
        long frozenEpoch = row == RowTable.NONE
                ? 0
                : findFrozenEpoch(row, Objects.requireNonNull(lossBounds.ceiling(session.epoch())));
        if (session.epoch() != frozenEpoch) {
            return session.epoch() <= Math.abs(frozenEpoch) ? Long.MAX_VALUE : 0;
        }
        return frozenEpoch == getEpoch(row) ? latest.get(row + SETTLED_THROUGH) : getSupersededValue(row, frozenEpoch);
    }

    /** Returns which of {@code count} sequences are committed; bit 0 stands for {@code firstSequence}. */
    BitSet findCommitted(SessionId session, long firstSequence, int count) {
        StoredVerdicts stored = findStoredVerdicts(session);
        BitSet committed = new BitSet(count);
        for (int index = 0; index < count && firstSequence + index <= stored.settledThrough(); index++) {
            committed.set(index, !neverRanges.contains(stored.neverHead(), firstSequence + index));
        }
        return committed;
    }

    /** Returns whether every sequence after {@code sequence} of a closed {@code session} is known to be never. */
    boolean isNeverAfter(SessionId session, long sequence) {
        StoredVerdicts stored = findStoredVerdicts(session);
        return getKnownThrough(session) == Long.MAX_VALUE
                && (sequence >= stored.settledThrough()
                        || neverRanges.findFloorRangeEnd(stored.neverHead(), sequence + 1) >= stored.settledThrough());
    }

    private record StoredVerdicts(long settledThrough, long neverHead) {}

    private StoredVerdicts findStoredVerdicts(SessionId session) {
        RowTable table = latest;
        long row = findLatestRow(session);
        if (row != RowTable.NONE && session.epoch() != getEpoch(row)) {
            table = superseded;
            row = superseded.findRow(key.setPair(row, session.epoch()));
        }
        return row == RowTable.NONE
                ? new StoredVerdicts(0, RowTable.NONE)
                : new StoredVerdicts(table.get(row + SETTLED_THROUGH), table.get(row + NEVER_HEAD));
    }

    void prefetchRows(int lookupCount) {
        latest.prefetchRows(lookupCount);
    }

    long getLatestHeapBytes() {
        return latest.getHeapBytes();
    }

    long getHeapBytes() {
        return latest.getHeapBytes() + superseded.getHeapBytes();
    }

    long getHash(int formatVersion) {
        return formatVersion == ReplicatedFormat.V1
                ? Hashing.combine(latest.getLayoutHash(), superseded.getLayoutHash())
                : contentHash;
    }

    StateMachine.Snapshot snapshot() {
        return StateMachine.Snapshot.concat(latest.snapshot(), superseded.snapshot());
    }

    /** Loads a snapshot into this empty table. */
    void restore(DataInput input) throws IOException {
        latest.restore(input, row -> {
            contentHash += Hashing.hashChange(latest.readKey(row).computeHash(), 0, latest.get(row + EPOCH));
            contentHash += hashVerdicts(latest, row, hashSession(latest.readKey(row), getEpoch(row)));
        });
        superseded.restore(input, row -> {
            RowKey pair = superseded.readKey(row);
            long epoch = pair.getWord(1) & Long.MAX_VALUE;
            contentHash += hashVerdicts(superseded, row, hashSession(latest.readKey(pair.getWord(0)), epoch));
        });
    }

    /** Returns the row of the batch's client ID, which identifies that ID for the life of this table. */
    long findLatestRow(RecordBatch batch) {
        return latest.findRow(key.setName(batch.getArray(), batch.getClientIdIndex(), batch.getClientIdLength()));
    }

    long findLatestRow(SessionId session) {
        if (foundRow == RowTable.NONE || !session.clientId().equals(foundClientId)) {
            foundClientId = session.clientId();
            foundRow = latest.findRow(key.setName(foundClientId));
        }
        return foundRow;
    }

    private void setEpoch(long row, long value) {
        contentHash += Hashing.hashChange(latest.readKey(row).computeHash(), latest.get(row + EPOCH), value);
        latest.set(row + EPOCH, value);
    }

    private long hashVerdicts(RowTable table, long row, long sessionHash) {
        return Hashing.hashChange(sessionHash, 0, table.get(row + SETTLED_THROUGH))
                + neverRanges.hashRanges(sessionHash, table.get(row + NEVER_HEAD));
    }

    private static long hashSession(RowKey clientId, long epoch) {
        return Hashing.combine(clientId.computeHash(), epoch);
    }

    private void recordFrozenEpoch(long row) {
        Long bound = lossBounds.ceiling(getEpoch(row));
        if (bound != null && getEpoch(row) > 0) {
            superseded.set(superseded.addRow(key.setPair(row, bound)) + SETTLED_THROUGH, latest.get(row + EPOCH));
            contentHash += Hashing.hashChange(hashSession(latest.readKey(row), bound), 0, latest.get(row + EPOCH));
        }
    }

    /** Returns the {@link #EPOCH} value that {@code row} had at the loss with {@code bound}, or 0. */
    private long findFrozenEpoch(long row, long bound) {
        return getEpoch(row) <= bound ? latest.get(row + EPOCH) : getSupersededValue(row, bound);
    }

    private long getSupersededValue(long row, long epoch) {
        long tombstone = superseded.findRow(key.setPair(row, epoch));
        return tombstone == RowTable.NONE ? 0 : superseded.get(tombstone + SETTLED_THROUGH);
    }

    private long getEpoch(long row) {
        return Math.abs(latest.get(row + EPOCH));
    }

    /** An epoch that the shard has yet to open has not ended. */
    private boolean hasEnded(long row, long epoch) {
        return epoch <= frozenThroughEpoch || (row != RowTable.NONE && epoch <= getEpoch(row) && !isOpen(row, epoch));
    }

    private boolean isOpen(long row, long epoch) {
        return row != RowTable.NONE && epoch > frozenThroughEpoch && latest.get(row + EPOCH) == epoch;
    }
}
