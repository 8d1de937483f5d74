package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

    /** From format 4 on, evictions go here and leave {@link #forgotten} unchanged. */
    private @Nullable ForgottenConsumers evicted;

    private record Indexes(long saveIndex, long resetIndex) {}

    CheckpointChanges(long startIndex) {
        this.startIndex = startIndex;
        forgotten = new Indexes(startIndex, startIndex);
    }

    static CheckpointChanges restore(DataInput input, int formatVersion) throws IOException {
        CheckpointChanges changes = new CheckpointChanges(input.readLong());
        changes.forgetThrough(input.readLong());
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            changes.indexesByConsumer.put(input.readUTF(), new Indexes(input.readLong(), input.readLong()));
        }
        if (formatVersion >= ReplicatedFormat.V4) {
            changes.evicted = ForgottenConsumers.restore(input);
        }
        return changes;
    }

    void raiseFormat(int formatVersion) {
        if (evicted == null && formatVersion >= ReplicatedFormat.V4) {
            evicted = new ForgottenConsumers();
        }
    }

    /** {@code registeredConsumers} are those with a checkpoint after the change; from format 4 on, they are never evicted. */
    void recordChange(Command.SetCheckpoint change, boolean isReset, long index, Set<String> registeredConsumers) {
        Indexes previous = findIndexes(change.consumer());
        indexesByConsumer.remove(change.consumer());
        indexesByConsumer.put(
                change.consumer(),
                new Indexes(
                        change.isDeletion() ? previous.saveIndex() : index, isReset ? index : previous.resetIndex()));
        if (indexesByConsumer.size() > MAX_NAMES) {
            evictConsumer(indexesByConsumer.keySet().stream()
                    .filter(consumer -> evicted == null || !registeredConsumers.contains(consumer))
                    .findFirst()
                    .orElseThrow());
        }
    }

    /** Returns whether the checkpoint of {@code consumer} may have been deleted or lowered since changes were recorded. */
    boolean wasEverReset(String consumer) {
        return startIndex < findIndexes(consumer).resetIndex();
    }

    /** Returns whether {@code change} could undo a change that followed {@code logIndex}. No deletion undoes another. */
    boolean isStale(Command.SetCheckpoint change, long logIndex) {
        Indexes indexes = findIndexes(change.consumer());
        return logIndex < indexes.saveIndex() || (!change.isDeletion() && logIndex < indexes.resetIndex());
    }

    StateMachine.Snapshot snapshot() {
        Map<String, Indexes> frozenIndexes = new LinkedHashMap<>(indexesByConsumer);
        long forgottenIndex = forgotten.saveIndex();
        StateMachine.Snapshot frozenEvicted = evicted == null ? StateMachine.Snapshot.ofLongs() : evicted.snapshot();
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
            frozenEvicted.writeTo(stream);
        };
    }

    private Indexes findIndexes(String consumer) {
        Indexes indexes = indexesByConsumer.get(consumer);
        if (indexes != null) {
            return indexes;
        }
        long bound = Math.max(forgotten.saveIndex(), evicted == null ? 0 : evicted.findChangeBound(consumer));
        return new Indexes(bound, bound);
    }

    private void evictConsumer(String consumer) {
        Indexes indexes = Objects.requireNonNull(indexesByConsumer.remove(consumer));
        long changeIndex = Math.max(indexes.saveIndex(), indexes.resetIndex());
        if (evicted == null) {
            forgetThrough(changeIndex);
        } else {
            evicted.addConsumer(consumer, changeIndex);
        }
    }

    /** Notes that any checkpoint may have changed at or before {@code index}. */
    private void forgetThrough(long index) {
        long bound = Math.max(index, forgotten.saveIndex());
        forgotten = new Indexes(bound, bound);
    }
}
