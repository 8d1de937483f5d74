package io.fencelog.replica;

import io.fencelog.api.internal.MachineFailures;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.ShardState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies uncommitted entries to a copy of a replica's state. */
final class TrialApplier {
    private static final Logger LOG = LoggerFactory.getLogger(TrialApplier.class);

    private TrialApplier() {}

    /** Returns the end offset that the entries through {@code lastIndex} would leave, or nothing if the machine fails
     * or the later {@code committedState} refutes one of their records. */
    static OptionalLong computeEndOffset(Replica replica, ReplicaHost host, long lastIndex, ShardState committedState) {
        int shard = replica.getShard();
        RaftLog log = replica.getRaft().getLog();
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            replica.getState().snapshot().writeTo(output);
            ShardState copy = ShardState.restore(
                    shard,
                    host.getMetadata().shardCount(),
                    host.createMachine(shard),
                    new ByteArrayInputStream(output.toByteArray()));
            for (long index = replica.getAppliedIndex() + 1; index <= lastIndex; index++) {
                if (!committedState.hasCommittedSessionRequests(copy.apply(log.getEntry(index), null))) {
                    return OptionalLong.empty();
                }
            }
            return OptionalLong.of(copy.getEndOffset());
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            LOG.warn(
                    "shard={}: cannot apply the entries through index={} to a copy of the state",
                    shard,
                    lastIndex,
                    exception);
            return OptionalLong.empty();
        }
    }
}
