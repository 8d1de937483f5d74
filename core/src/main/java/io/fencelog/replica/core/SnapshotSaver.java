package io.fencelog.replica.core;

import io.fencelog.api.StateMachine;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.api.table.CorruptStateException;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.snapshot.SnapshotInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves snapshots of one replica's applied state, one at a time. If the state machine fails to produce one, the shard
 * keeps serving: its log holds the same state, and is not compacted until a later attempt succeeds. Only a corrupt
 * table halts the replica.
 */
public final class SnapshotSaver {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSaver.class);
    private static final long NOT_SAVING = Long.MAX_VALUE;

    /** A failing shard has the longest log, so without this delay it would take every turn of the node's scheduler. */
    private static final long RETRY_MILLIS = 5000;

    /** For this long after a failed attempt, peers get stored entries instead of a snapshot. They then cause another attempt. */
    private static final long FAILURE_EXPIRY_MILLIS = 2 * RETRY_MILLIS;

    /** Hash maps of boxed values take about five times their serialized size, and primitive tables twice. */
    private static final int HEAP_BYTES_PER_SNAPSHOT_BYTE = 4;

    /** The least growth of the log between two snapshots that only measure the state. */
    private static final int MIN_MEASUREMENT_INTERVAL_BYTES = 256 << 10;

    private final int shard;
    private final ReplicaContext context;
    private final ShardStore store;
    private final RaftLog log;
    private final Applier applier;
    private long savingIndex = NOT_SAVING;
    /** The part of {@link Applier#getAppliedBytes} that the latest snapshot covers. */
    private long coveredBytes;

    /** The end offset at the latest attempt. */
    private long attemptEndOffset;

    private boolean stored;
    private long retryMillis = Long.MIN_VALUE;
    private long failureExpiryMillis = Long.MIN_VALUE;
    private @Nullable String failure;

    SnapshotSaver(int shard, ReplicaContext context, ShardStore store, RaftLog log, Applier applier) {
        this.shard = shard;
        this.context = context;
        this.store = store;
        this.log = log;
        this.applier = applier;
    }

    public boolean isSaving() {
        return savingIndex != NOT_SAVING;
    }

    /** Returns whether the latest snapshot was found damaged, or the log has grown enough since it was taken. */
    public boolean isDue(long intervalBytes, double minLogToSnapshotRatio) {
        // The ratio bounds the share of snapshots in the bytes written.
        return context.getNowMillis() >= retryMillis
                && ((stored && store.getSnapshot() == null)
                        || store.needsSnapshot()
                        || isMeasurementDue()
                        || getBytesSinceSnapshot()
                                >= Math.max(intervalBytes, (long)
                                        (minLogToSnapshotRatio * getLatest().fileBytes())));
    }

    /** Returns the latest snapshot, or one of index and size 0. */
    public SnapshotInfo getLatest() {
        return Objects.requireNonNullElseGet(store.getSnapshot(), () -> new SnapshotInfo(0, 0));
    }

    /** Returns the heap size that the state machine reports or, if it reports none, an estimate from its snapshot. */
    public long estimateMachineBytes() {
        ShardState state = applier.getApplied().state;
        return state.getMachineBytes() >= 0
                ? state.getMachineBytes()
                : HEAP_BYTES_PER_SNAPSHOT_BYTE
                        * Math.max(
                                0,
                                getLatest().fileBytes()
                                        - state.getSessionUsage().getSessionBytes());
    }

    public long getBytesSinceSnapshot() {
        return applier.getAppliedBytes() - coveredBytes;
    }

    /** See {@link Applier#getAppliedBytes}. */
    long getAppliedBytes() {
        return applier.getAppliedBytes();
    }

    /** Starts to write a snapshot, unless one is being written. If {@code isUrgent}, either is written without pauses. */
    void save(boolean isUrgent) {
        if (isSaving() && isUrgent) {
            store.expediteSnapshot();
        }
        AppliedState applied = applier.getApplied();
        if (isSaving() || applied.getIndex() == 0 || applier.getFailure() != null) {
            return;
        }
        Attempt attempt;
        try {
            attempt = new Attempt(applied.state.snapshot(), applier.getAppliedBytes());
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            recordFailure(applied.getIndex(), exception);
            return;
        }
        savingIndex = applied.getIndex();
        attemptEndOffset = applied.state.getEndOffset();
        store.saveSnapshot(
                log.getBaseAt(savingIndex), applied.state.getEndOffset(), attempt, isUrgent, () -> finish(attempt));
    }

    /** Returns whether the latest snapshot covers {@code index}, and otherwise starts one. */
    public boolean prepareSnapshot(long index) {
        boolean isCovered = getLatest().index() >= index;
        if (!isCovered && context.getNowMillis() >= retryMillis) {
            save(true);
        }
        return isCovered;
    }

    /** Returns whether no snapshot covers {@code index}, and the state machine or a lack of space has ended a recent attempt. */
    public boolean isUnableToCover(long index) {
        return context.getNowMillis() < failureExpiryMillis && getLatest().index() < index;
    }

    public void tick() {
        stored |= store.getSnapshot() != null;
    }

    public void onSnapshotInstalled() {
        coveredBytes = applier.getAppliedBytes();
    }

    /** Returns the index after which the log should stay in memory. */
    public long getPinnedIndex() {
        return savingIndex;
    }

    /** Returns why the last attempt failed, or null. */
    public @Nullable String getFailure() {
        return failure;
    }

    /** Renews the estimate of {@link #estimateMachineBytes} whenever the shard has a quarter more records. */
    private boolean isMeasurementDue() {
        ShardState state = applier.getApplied().state;
        return state.getMachineBytes() < 0
                && getBytesSinceSnapshot() >= MIN_MEASUREMENT_INTERVAL_BYTES
                && state.getEndOffset() > attemptEndOffset + attemptEndOffset / 4;
    }

    private void finish(Attempt attempt) {
        if (attempt.writeFailure instanceof CorruptStateException corruption) {
            applier.recordFailure("while writing the snapshot at index=" + savingIndex, corruption);
        } else if (attempt.writeFailure != null) {
            recordFailure(savingIndex, attempt.writeFailure);
        } else if (getLatest().index() == savingIndex) {
            coveredBytes = Math.max(coveredBytes, attempt.appliedBytes);
            failure = null;
            context.metrics().count(ReplicaMetrics.Event.SNAPSHOTS_SAVED, 1);
        }
        failureExpiryMillis =
                getLatest().index() < savingIndex ? context.getNowMillis() + FAILURE_EXPIRY_MILLIS : Long.MIN_VALUE;
        savingIndex = NOT_SAVING;
    }

    private void recordFailure(long index, Throwable exception) {
        if (failure == null) {
            LOG.error("shard={}: the snapshot at index={} failed", shard, index, exception);
        }
        failure = "the snapshot of shard=" + shard + " at index=" + index + " failed: " + exception;
        retryMillis = context.getNowMillis() + RETRY_MILLIS;
        failureExpiryMillis = context.getNowMillis() + FAILURE_EXPIRY_MILLIS;
    }

    /** Reports any failure of the state machine to storage as an {@link IOException}, which discards the file. */
    private static final class Attempt implements StateMachine.Snapshot {
        final StateMachine.Snapshot frozenState;
        final long appliedBytes;
        /** Written by the snapshot's thread, and read on the event loop after the storage callback. */
        @Nullable
        Throwable writeFailure;

        Attempt(StateMachine.Snapshot frozenState, long appliedBytes) {
            this.frozenState = frozenState;
            this.appliedBytes = appliedBytes;
        }

        @Override
        public void writeTo(OutputStream output) throws IOException {
            try {
                frozenState.writeTo(output);
            } catch (Throwable exception) {
                MachineFailures.rethrowIfFatal(exception);
                writeFailure = exception;
                throw new IOException(exception);
            }
        }
    }
}
