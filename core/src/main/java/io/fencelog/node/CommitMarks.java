package io.fencelog.node;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.raft.LogBase;
import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Stores the last committed entry of each replica, off the commit path. Without it, a restarted replica would take
 * committed entries for an uncommitted tail, and drop them without a report if a leader lacks them.
 *
 * <pre>
 * per replica: int32 shard, int64 index, int64 term          (little-endian)
 * </pre>
 */
final class CommitMarks {
    private static final int STORAGE_KEY = 10;
    private static final int MARK_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private final Storage storage;
    private final ReplicaSet replicas;
    private final Interval saveInterval = new Interval(100);
    private long lastWriteId;

    CommitMarks(Storage storage, ReplicaSet replicas) {
        this.storage = storage;
        this.replicas = replicas;
    }

    void restoreCommitIndexes() {
        for (ByteBuffer marks = LittleEndian.wrap(storage.getNodeValue(STORAGE_KEY)); marks.hasRemaining(); ) {
            Replica replica = replicas.find(marks.getInt());
            long index = marks.getLong();
            long term = marks.getLong();
            if (replica != null) {
                replica.restoreCommitIndex(index, term);
            }
        }
    }

    /** A {@code stopping} node saves at each tick, since any may be its last. */
    void tick(long nowMillis, boolean stopping) {
        if (storage.getDurableWriteId() >= lastWriteId && (stopping || saveInterval.tryRestart(nowMillis))) {
            saveIfChanged();
        }
    }

    void saveIfChanged() {
        List<Replica> all = replicas.getAll();
        byte[] marks = new byte[all.size() * MARK_BYTES];
        ByteBuffer output = LittleEndian.wrap(marks);
        for (Replica replica : all) {
            LogBase committed = replica.getCommittedPrefix();
            output.putInt(replica.getShard()).putLong(committed.index()).putLong(committed.term());
        }
        if (!Arrays.equals(marks, storage.getNodeValue(STORAGE_KEY))) {
            lastWriteId = storage.putNodeValue(STORAGE_KEY, marks);
        }
    }
}
