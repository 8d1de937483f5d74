package io.fencelog.client.core;

import io.fencelog.api.RequestId;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unsettled sequences of one session. */
final class RecordWindow {
    /**
     * Not of {@code Slot}: before JDK 23, casts of one class to two interfaces in turn write to a cache in that class, which
     * all I/O threads would contend for (JDK-8180450).
     */
    private final SlotRing<Object> slots;

    RecordWindow(long firstSequence) {
        slots = new SlotRing<>(firstSequence);
    }

    /** Returns the lowest sequence that is not settled. */
    long getFirstSequence() {
        return slots.getFirstIndex();
    }

    /** Returns the sequence after the highest that was sent or cancelled. */
    long getEndSequence() {
        return slots.getEndIndex();
    }

    boolean isEmpty() {
        return slots.isEmpty();
    }

    Slot get(long sequence) {
        Object slot = slots.get(sequence);
        if (slot instanceof PendingRecord record) {
            return record;
        }
        if (slot instanceof Marker marker) {
            return marker;
        }
        return sequence < getFirstSequence() ? Marker.SETTLED : Marker.UNSENT;
    }

    /** Replaces the slot of a sequence that is not below {@link #getFirstSequence}. */
    void set(long sequence, Slot slot) {
        slots.set(sequence, slot);
    }

    /** Marks a sequence as settled, and returns its record if that was waiting for a verdict. */
    @Nullable
    PendingRecord settle(long sequence) {
        Slot previous = get(sequence);
        if (previous != Marker.SETTLED) {
            set(sequence, Marker.SETTLED);
            while (get(getFirstSequence()) == Marker.SETTLED) {
                slots.removeThrough(getFirstSequence());
            }
        }
        return previous instanceof PendingRecord record ? record : null;
    }

    /** Settles every sequence through {@code lastSequence}, however far ahead, and returns the records that were waiting. */
    List<PendingRecord> settleThrough(long lastSequence) {
        List<PendingRecord> records = new ArrayList<>();
        while (!isEmpty() && getFirstSequence() <= lastSequence) {
            PendingRecord record = settle(getFirstSequence());
            if (record != null) {
                records.add(record);
            }
        }
        slots.removeThrough(lastSequence);
        return records;
    }

    /** Returns the first record at or after {@code fromSequence} that waits for a verdict. */
    @Nullable
    PendingRecord findPending(long fromSequence) {
        for (long sequence = Math.max(fromSequence, getFirstSequence()); sequence < getEndSequence(); sequence++) {
            if (get(sequence) instanceof PendingRecord record) {
                return record;
            }
        }
        return null;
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

        PendingRecord withSendMillis(long newSendMillis) {
            return new PendingRecord(id, key, payload, newSendMillis, listener, refusal);
        }

        PendingRecord withListener(AppendListener newListener) {
            return new PendingRecord(id, key, payload, sendMillis, newListener, refusal);
        }

        int getEncodedBytes() {
            return RecordBatch.RECORD_HEADER_BYTES + key.length + payload.length;
        }
    }
}
