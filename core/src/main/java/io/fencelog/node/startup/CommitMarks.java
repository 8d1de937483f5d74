package io.fencelog.node.startup;

import io.fencelog.node.core.Interval;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.Replica;
import io.fencelog.storage.CommitMark;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Stores the last committed entry of each replica, off the commit path. Without it, a restarted replica would take
 * committed entries for an uncommitted tail, and drop them without a report if a leader lacks them.
 */
public final class CommitMarks {

    private final Storage storage;
    private final ReplicaSet replicas;
    private final Interval saveInterval = new Interval(100);
    private long lastWriteId;

    public CommitMarks(Storage storage, ReplicaSet replicas) {
        this.storage = storage;
        this.replicas = replicas;
    }

    public void restoreCommitIndexes() {
        for (CommitMark mark : CommitMark.readMarks(storage)) {
            Replica replica = replicas.find(mark.shard());
            if (replica != null) {
                replica.restoreCommitIndex(mark.index(), mark.term());
            }
        }
    }

    /** A {@code stopping} node saves at each tick, since any may be its last. */
    public void tick(long nowMillis, boolean stopping) {
        if (storage.getDurableWriteId() >= lastWriteId && (stopping || saveInterval.tryRestart(nowMillis))) {
            saveIfChanged();
        }
    }

    public void saveIfChanged() {
        List<CommitMark> marks = new ArrayList<>();
        for (Replica replica : replicas.getAll()) {
            LogBase committed = replica.getCommittedPrefix();
            marks.add(findUnreadMark(replica.getShard())
                    .orElse(new CommitMark(replica.getShard(), committed.index(), committed.term())));
        }
        byte[] bytes = CommitMark.encodeMarks(marks);
        if (!Arrays.equals(bytes, storage.getNodeValue(NodeValue.COMMIT_MARKS))) {
            lastWriteId = storage.putNodeValue(NodeValue.COMMIT_MARKS, bytes);
        }
    }

    /** A later start may read the part of the log that this one could not. */
    private Optional<CommitMark> findUnreadMark(int shard) {
        ShardStore store = storage.getShards().get(shard);
        return store == null || !store.hasUnreadLog()
                ? Optional.empty()
                : CommitMark.readMarks(storage).stream()
                        .filter(mark -> mark.shard() == shard)
                        .findFirst();
    }
}
