package io.fencelog.replica.core;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.RecordReader;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ShardStore;
import java.io.IOException;
import java.io.InputStream;

/** The result of applying a prefix of the log. Installing a snapshot replaces the whole object. */
public final class AppliedState {
    final StateMachine machine;
    public final ShardState state;
    public final RecordReader reader;

    private long index;

    private AppliedState(StateMachine machine, ShardState state, ShardStore store, RaftLog log, long index) {
        this.machine = machine;
        this.state = state;
        this.index = index;
        reader = new RecordReader(state, store, log::getEntry);
    }

    static AppliedState createEmpty(int shard, ReplicaHost host, ShardStore store, RaftLog log) {
        StateMachine machine = host.createMachine(shard);
        return new AppliedState(
                machine, new ShardState(shard, host.getMetadata().shardCount(), machine), store, log, 0);
    }

    /** Reads a snapshot, off the event loop. */
    public static AppliedState restore(
            int shard, ReplicaHost host, ShardStore store, RaftLog log, LogBase base, InputStream input)
            throws IOException {
        StateMachine machine = host.createMachine(shard);
        ShardState state = ShardState.restore(shard, host.getMetadata().shardCount(), machine, input);
        state.recordLastEntry(base.index(), base.term());
        return new AppliedState(machine, state, store, log, base.index());
    }

    /** Records an entry that {@link #state} has applied. */
    void addEntry(AppliedEntry applied) {
        reader.add(applied);
        index = applied.entry().index();
    }

    public long getIndex() {
        return index;
    }
}
