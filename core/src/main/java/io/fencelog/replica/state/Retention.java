package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The trim offset and the consumers' checkpoints.
 *
 * <p>Invariant: {@code trimOffset <= checkpoint <= endOffset} for every checkpoint, so no trim deletes a record that a
 * registered consumer has yet to process.
 */
final class Retention {
    static final int MAX_CONSUMERS = 1024;

    private CheckpointChanges changes = new CheckpointChanges(0);

    /** From format 2 on, checkpoints can be lowered, and snapshots hold {@link #changes}. */
    private boolean hasFormat2;

    /** The index of the latest entry, or 0 if none was applied to this object. */
    private long appliedIndex;

    private long trimOffset;
    private long generation;

    /** Replaced on each change, because replies, status and snapshots share it with other threads. */
    private SortedMap<String, Long> checkpoints;

    Retention(Set<String> initialConsumers) {
        checkpoints = new TreeMap<>();
        for (String consumer : initialConsumers) {
            Limits.checkName("consumer", consumer);
            checkpoints.put(consumer, 0L);
        }
    }

    static Reply.Failure createTrimmedFailure(long offset, long trimOffset) {
        return new Reply.Failure(
                ErrorCode.OFFSET_TRIMMED,
                "offset=" + offset + " was trimmed; the first retained offset is " + trimOffset,
                new FailureDetails.RetainedRecords(trimOffset));
    }

    /** Precedes the commands of each entry. The first one reveals which entries a restored snapshot covers. */
    void beginEntry(long index) {
        if (appliedIndex == 0 && !hasFormat2) {
            changes = new CheckpointChanges(index - 1);
        }
        appliedIndex = index;
    }

    /** A move without a read is always stale: a delayed one cannot be told from a new one. */
    boolean isStale(Command.SetCheckpoint change) {
        boolean registersWithoutRead = hasFormat2
                && change.readIndex() == Command.SetCheckpoint.NO_READ
                && !change.isDeletion()
                && checkpoints.getOrDefault(change.consumer(), change.offset()) == change.offset();
        return registersWithoutRead
                ? changes.wasEverReset(change.consumer())
                : changes.isStale(change, change.readIndex() - Generation.getBase(generation));
    }

    /** Starts from the same bounds on every replica, whichever snapshots they have loaded. */
    void raiseFormat(int formatVersion) {
        if (!hasFormat2 && formatVersion >= ReplicatedFormat.V2) {
            hasFormat2 = true;
            changes = new CheckpointChanges(appliedIndex);
        }
        changes.raiseFormat(formatVersion);
    }

    /** Returns whether {@code change} deletes or lowers a checkpoint. */
    private boolean isReset(Command.SetCheckpoint change) {
        return change.offset() < checkpoints.getOrDefault(change.consumer(), 0L);
    }

    /** Sets the generation that descriptions report. */
    void setGeneration(long lostGeneration) {
        generation = lostGeneration;
    }

    long getTrimOffset() {
        return trimOffset;
    }

    Reply.ShardInfo describe(long endOffset) {
        return new Reply.ShardInfo(
                trimOffset, endOffset, Collections.unmodifiableSortedMap(checkpoints), appliedIndex, generation);
    }

    /** Refuses an offset above the end instead of clamping it, so that a mistyped number deletes nothing. */
    Reply trim(long beforeOffset, long endOffset, long outboxOffset) {
        if (beforeOffset > endOffset) {
            return Reply.Failure.ofOffsetPastEnd("beforeOffset", beforeOffset, endOffset);
        }
        trimOffset = computeTrimOffset(beforeOffset, outboxOffset);
        return describe(endOffset);
    }

    long computeTrimOffset(long beforeOffset, long outboxOffset) {
        long allowedOffset = Math.min(beforeOffset, outboxOffset);
        for (long checkpoint : checkpoints.values()) {
            allowedOffset = Math.min(allowedOffset, checkpoint);
        }
        return Math.max(trimOffset, allowedOffset);
    }

    /** The leader has refused a delayed duplicate; see {@link #isStale}. */
    Reply setCheckpoint(Command.SetCheckpoint change, long endOffset) {
        String consumer = change.consumer();
        long offset = change.offset();
        SortedMap<String, Long> changed = new TreeMap<>(checkpoints);
        if (change.isDeletion()) {
            changed.remove(consumer);
        } else if (offset < trimOffset) {
            return createTrimmedFailure(offset, trimOffset);
        } else if (offset > endOffset) {
            return Reply.Failure.ofOffsetPastEnd("offset", offset, endOffset);
        } else if (isReset(change) && !hasFormat2) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "offset=%d is below the checkpoint %d of consumer=%s, which cannot be lowered until all replicas of the shard are upgraded"
                            .formatted(offset, checkpoints.get(consumer), consumer));
        } else {
            changed.put(consumer, offset);
        }
        if (changed.size() > MAX_CONSUMERS) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "consumer=" + consumer + " exceeds the limit of " + MAX_CONSUMERS + " consumers per shard");
        }
        changes.recordChange(change, isReset(change), appliedIndex, changed.keySet());
        checkpoints = changed;
        return describe(endOffset);
    }

    void removeConsumers(Set<String> consumers) {
        checkpoints = new TreeMap<>(checkpoints);
        checkpoints.keySet().removeAll(consumers);
    }

    long getContentHash() {
        // The hash codes of Map, String and Long are specified, so they are equal on every JVM.
        return Hashing.combine(trimOffset, checkpoints.hashCode());
    }

    StateMachine.Snapshot snapshot() {
        long frozenTrimOffset = trimOffset;
        SortedMap<String, Long> frozenCheckpoints = checkpoints;
        StateMachine.Snapshot frozenChanges = hasFormat2 ? changes.snapshot() : StateMachine.Snapshot.ofLongs();
        return stream -> {
            DataOutput output = new DataOutputStream(stream);
            output.writeLong(frozenTrimOffset);
            output.writeInt(frozenCheckpoints.size());
            for (Map.Entry<String, Long> checkpoint : frozenCheckpoints.entrySet()) {
                output.writeUTF(checkpoint.getKey());
                output.writeLong(checkpoint.getValue());
            }
            frozenChanges.writeTo(stream);
        };
    }

    void restore(DataInput input, int formatVersion) throws IOException {
        trimOffset = input.readLong();
        checkpoints = new TreeMap<>();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            checkpoints.put(input.readUTF(), input.readLong());
        }
        hasFormat2 = formatVersion >= ReplicatedFormat.V2;
        if (hasFormat2) {
            changes = CheckpointChanges.restore(input, formatVersion);
        }
    }
}
