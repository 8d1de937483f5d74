package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The log indexes at which each consumer's checkpoint was last saved and last reset, which means deleted or lowered. They
 * are in no state hash and no snapshot of format 1, so apply must not depend on them: only a leader reads them, before it
 * proposes a change.
 *
 * <p>Invariant: each index is an upper bound, so a forgotten change refuses a stale request too.
 */
final class CheckpointChanges {
    static final int MAX_NAMES = 2 * Retention.MAX_CONSUMERS;

    /** Ordered by the latest change. */
    private final Map<String, Indexes> indexesByConsumer = new LinkedHashMap<>();

    /** The index after which changes were recorded. */
    private final long startIndex;

    /** The bounds for every consumer that {@link #indexesByConsumer} lacks. */
    private Indexes forgotten;

    private record Indexes(long saveIndex, long resetIndex) {}

    CheckpointChanges(long startIndex) {
        this.startIndex = startIndex;
        forgotten = new Indexes(startIndex, startIndex);
    }

    static CheckpointChanges restore(DataInput input) throws IOException {
        CheckpointChanges changes = new CheckpointChanges(input.readLong());
        changes.forgetThrough(input.readLong());
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            changes.indexesByConsumer.put(input.readUTF(), new Indexes(input.readLong(), input.readLong()));
        }
        return changes;
    }

    void recordChange(Command.SetCheckpoint change, boolean isReset, long index) {
        Indexes previous = Objects.requireNonNullElse(indexesByConsumer.remove(change.consumer()), forgotten);
        indexesByConsumer.put(
                change.consumer(),
                new Indexes(
                        change.isDeletion() ? previous.saveIndex() : index, isReset ? index : previous.resetIndex()));
        if (indexesByConsumer.size() > MAX_NAMES) {
            Iterator<Indexes> iterator = indexesByConsumer.values().iterator();
            Indexes oldest = iterator.next();
            iterator.remove();
            forgetThrough(Math.max(oldest.saveIndex(), oldest.resetIndex()));
        }
    }

    long getStartIndex() {
        return startIndex;
    }

    /** Returns whether {@code change} could undo a change that followed {@code readIndex}. */
    boolean isStale(Command.SetCheckpoint change, boolean isReset, long readIndex) {
        Indexes indexes = indexesByConsumer.getOrDefault(change.consumer(), forgotten);
        return (isReset && readIndex < indexes.saveIndex())
                || (!change.isDeletion() && readIndex < indexes.resetIndex());
    }

    StateMachine.Snapshot snapshot() {
        Map<String, Indexes> frozenIndexes = new LinkedHashMap<>(indexesByConsumer);
        long forgottenIndex = forgotten.saveIndex();
        return stream -> {
            DataOutput output = new DataOutputStream(stream);
            output.writeLong(startIndex);
            output.writeLong(forgottenIndex);
            output.writeInt(frozenIndexes.size());
            for (Map.Entry<String, Indexes> consumer : frozenIndexes.entrySet()) {
                output.writeUTF(consumer.getKey());
                output.writeLong(consumer.getValue().saveIndex());
                output.writeLong(consumer.getValue().resetIndex());
            }
        };
    }

    /** Notes that any checkpoint may have changed at or before {@code index}. */
    private void forgetThrough(long index) {
        long bound = Math.max(index, forgotten.saveIndex());
        forgotten = new Indexes(bound, bound);
    }
}
