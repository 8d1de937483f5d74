package io.fencelog.replica.transfer;

import io.fencelog.api.MessageStream;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.LogEntry;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import io.fencelog.replica.state.ShardState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies uncommitted entries to a copy of a replica's state. */
final class TrialApplier {
    private static final Logger LOG = LoggerFactory.getLogger(TrialApplier.class);

    private final int shard;
    private final ShardState committedState;

    /** Null once the machine has failed, or {@link #committedState} has refuted a record. */
    private @Nullable ShardState copy;

    private boolean hasOnlySessionRequests = true;

    /** {@code committedState} is later than every entry of the trial. */
    TrialApplier(ReplicaCore replica, ReplicaHost host, ShardState committedState) {
        this.committedState = committedState;
        shard = replica.getShard();
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            replica.getState().snapshot().writeTo(output);
            copy = ShardState.restore(
                    shard,
                    host.getMetadata().shardCount(),
                    host.createMachine(shard),
                    new ByteArrayInputStream(output.toByteArray()));
        } catch (Throwable exception) {
            failTrial(exception);
        }
    }

    void applyEntry(LogEntry entry) {
        if (copy == null) {
            return;
        }
        try {
            long keyCount = copy.getKeys().getCount();
            AppliedEntry applied = copy.apply(entry, null);
            hasOnlySessionRequests &= copy.getKeys().getCount() == keyCount;
            for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
                hasOnlySessionRequests &=
                        !MessageStream.isStreamEpoch(records.getBatch().getEpoch());
            }
            copy.getKeys().discardUnindexedKeys();
            if (!committedState.hasCommittedSessionRequests(applied)) {
                copy = null;
            }
        } catch (Throwable exception) {
            failTrial(exception);
        }
    }

    boolean hasOnlySessionRequests() {
        return hasOnlySessionRequests;
    }

    boolean hasEndOffset(long endOffset) {
        return copy != null && copy.getEndOffset() == endOffset;
    }

    boolean hasCommittedStateHash() {
        try {
            return copy != null && copy.getStateHash() == committedState.getStateHash();
        } catch (Throwable exception) {
            failTrial(exception);
            return false;
        }
    }

    private void failTrial(Throwable exception) {
        MachineFailures.rethrowIfFatal(exception);
        LOG.warn("shard={}: cannot apply the uncommitted entries to a copy of the state", shard, exception);
        copy = null;
    }
}
