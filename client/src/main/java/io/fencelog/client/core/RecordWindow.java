package io.fencelog.client.core;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unsettled sequences of one session, in a ring buffer that starts at the first of them. */
final class RecordWindow {
    private static final int INITIAL_CAPACITY = 4;

    /**
     * Not a {@code Slot[]}: before JDK 23, casts of one class to two interfaces in turn write to a cache in that class, which
     * all I/O threads would contend for (JDK-8180450).
     */
    private @Nullable Object[] slots = new Object[INITIAL_CAPACITY];

    private long firstSequence;
    private long endSequence;

    RecordWindow(long firstSequence) {
        this.firstSequence = firstSequence;
        this.endSequence = firstSequence;
    }

    /** Returns the lowest sequence that is not settled. */
    long getFirstSequence() {
        return firstSequence;
    }

    /** Returns the sequence after the highest that was sent or cancelled. */
    long getEndSequence() {
        return endSequence;
    }

    boolean isEmpty() {
        return firstSequence == endSequence;
    }

    Slot get(long sequence) {
        if (sequence < firstSequence) {
            return Marker.SETTLED;
        }
        Object slot = sequence < endSequence ? slots[getIndex(sequence, slots.length)] : null;
        if (slot instanceof PendingRecord record) {
            return record;
        }
        return slot instanceof Marker marker ? marker : Marker.UNSENT;
    }

    /** Replaces the slot of a sequence that is not below {@link #getFirstSequence}. */
    void set(long sequence, Slot slot) {
        while (sequence - firstSequence >= slots.length) {
            @Nullable Object[] larger = new Object[Math.multiplyExact(slots.length, 2)];
            for (long moved = firstSequence; moved < endSequence; moved++) {
                larger[getIndex(moved, larger.length)] = slots[getIndex(moved, slots.length)];
            }
            slots = larger;
        }
        slots[getIndex(sequence, slots.length)] = slot;
        endSequence = Math.max(endSequence, sequence + 1);
    }

    /** Marks a sequence as settled, and returns its record if that was waiting for a verdict. */
    @Nullable
    PendingRecord settle(long sequence) {
        Slot previous = get(sequence);
        if (previous != Marker.SETTLED) {
            set(sequence, Marker.SETTLED);
            while (get(firstSequence) == Marker.SETTLED) {
                slots[getIndex(firstSequence++, slots.length)] = null;
            }
        }
        return previous instanceof PendingRecord record ? record : null;
    }

    /** Settles every sequence through {@code lastSequence}, however far ahead, and returns the records that were waiting. */
    List<PendingRecord> settleThrough(long lastSequence) {
        List<PendingRecord> records = new ArrayList<>();
        while (!isEmpty() && firstSequence <= lastSequence) {
            PendingRecord record = settle(firstSequence);
            if (record != null) {
                records.add(record);
            }
        }
        firstSequence = Math.max(firstSequence, lastSequence + 1);
        endSequence = Math.max(endSequence, firstSequence);
        return records;
    }

    /** Returns the first record at or after {@code fromSequence} that waits for a verdict. */
    @Nullable
    PendingRecord findPending(long fromSequence) {
        for (long sequence = Math.max(fromSequence, firstSequence); sequence < endSequence; sequence++) {
            if (get(sequence) instanceof PendingRecord record) {
                return record;
            }
        }
        return null;
    }

    private static int getIndex(long sequence, int capacity) {
        return (int) (sequence & (capacity - 1));
    }

    /** The state of one sequence. */
    sealed interface Slot {}

    /** The states that have no record. */
    enum Marker implements Slot {
        UNSENT,
        CANCELLED,
        SETTLED
    }

    /**
     * A record that the application sent at {@code sendMillis}. With a {@code refusal} it is resolved instead of sent
     * again, and the refusal replaces a never verdict.
     */
    record PendingRecord(
            RequestId id,
            byte[] key,
            byte[] payload,
            long sendMillis,
            AppendListener listener,
            Reply.@Nullable Failure refusal)
            implements Slot, RecordBatch.KeyedPayload {
        PendingRecord withRefusal(Reply.Failure failure) {
            return new PendingRecord(id, key, payload, sendMillis, listener, failure);
        }

        int getEncodedBytes() {
            return RecordBatch.RECORD_HEADER_BYTES + key.length + payload.length;
        }
    }
}
