package io.fencelog.replica.state;

import io.fencelog.protocol.Command;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The log indexes at which each consumer's checkpoint was last saved and deleted. They are in no snapshot and no state
 * hash, so apply must not depend on them: only a leader reads them, before it proposes a change.
 *
 * <p>Invariant: each index is an upper bound, so a forgotten change refuses a stale request too.
 */
final class CheckpointChanges {
    static final int MAX_NAMES = 2 * Retention.MAX_CONSUMERS;

    /** Ordered by the latest change. */
    private final Map<String, Indexes> indexesByConsumer = new LinkedHashMap<>();

    /** The bounds for every consumer that {@link #indexesByConsumer} lacks. */
    private Indexes forgotten = new Indexes(0, 0);

    private record Indexes(long saveIndex, long deletionIndex) {}

    /** Notes that any checkpoint may have changed at or before {@code index}. */
    void forgetThrough(long index) {
        long bound = Math.max(index, forgotten.saveIndex());
        forgotten = new Indexes(bound, bound);
    }

    void recordChange(Command.SetCheckpoint change, long index) {
        Indexes previous = Objects.requireNonNullElse(indexesByConsumer.remove(change.consumer()), forgotten);
        indexesByConsumer.put(
                change.consumer(),
                change.isDeletion()
                        ? new Indexes(previous.saveIndex(), index)
                        : new Indexes(index, previous.deletionIndex()));
        if (indexesByConsumer.size() > MAX_NAMES) {
            Iterator<Indexes> iterator = indexesByConsumer.values().iterator();
            Indexes oldest = iterator.next();
            iterator.remove();
            forgetThrough(Math.max(oldest.saveIndex(), oldest.deletionIndex()));
        }
    }

    /** Returns whether {@code change} could undo a change that followed its {@code readIndex}. */
    boolean isStale(Command.SetCheckpoint change) {
        Indexes indexes = indexesByConsumer.getOrDefault(change.consumer(), forgotten);
        return change.readIndex() < (change.isDeletion() ? indexes.saveIndex() : indexes.deletionIndex());
    }
}
