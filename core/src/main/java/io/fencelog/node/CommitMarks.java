package io.fencelog.node;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.raft.LogBase;
import io.fencelog.raft.UnacknowledgedTail;
import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Stores the last committed entry of each replica, off the commit path. Without it, a restarted replica would take
 * committed entries for an uncommitted tail, and drop them without a report if a leader lacks them. The start of each
 * {@link UnacknowledgedTail} is stored in the same layout.
 *
 * <pre>
 * per replica: int32 shard, int64 index, int64 term          (little-endian)
 * </pre>
 */
final class CommitMarks {
    private static final int COMMITS_STORAGE_KEY = 10;
    private static final int TAILS_STORAGE_KEY = 41;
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
        readMarks(COMMITS_STORAGE_KEY, Replica::restoreCommitIndex);
        readMarks(TAILS_STORAGE_KEY, Replica::restoreUnacknowledgedTail);
    }

    /** A {@code stopping} node saves at each tick, since any may be its last. */
    void tick(long nowMillis, boolean stopping) {
        if (storage.getDurableWriteId() >= lastWriteId && (stopping || saveInterval.tryRestart(nowMillis))) {
            saveIfChanged();
        }
    }

    void saveIfChanged() {
        List<Replica> all = replicas.getAll();
        ByteBuffer commits = LittleEndian.wrap(new byte[all.size() * MARK_BYTES]);
        ByteBuffer tails = LittleEndian.wrap(new byte[all.size() * MARK_BYTES]);
        for (Replica replica : all) {
            LogBase committed = replica.getCommittedPrefix();
            commits.putInt(replica.getShard()).putLong(committed.index()).putLong(committed.term());
            UnacknowledgedTail tail = replica.findUnacknowledgedTail();
            if (tail != null) {
                tails.putInt(replica.getShard()).putLong(tail.firstIndex()).putLong(tail.term());
            }
        }
        writeMarks(COMMITS_STORAGE_KEY, commits);
        writeMarks(TAILS_STORAGE_KEY, tails);
    }

    private void readMarks(int storageKey, MarkConsumer consumer) {
        for (ByteBuffer marks = LittleEndian.wrap(storage.getNodeValue(storageKey)); marks.hasRemaining(); ) {
            Replica replica = replicas.find(marks.getInt());
            long index = marks.getLong();
            long term = marks.getLong();
            if (replica != null) {
                consumer.accept(replica, index, term);
            }
        }
    }

    private void writeMarks(int storageKey, ByteBuffer output) {
        byte[] marks = new byte[output.position()];
        output.get(0, marks);
        if (!Arrays.equals(marks, storage.getNodeValue(storageKey))) {
            lastWriteId = storage.putNodeValue(storageKey, marks);
        }
    }

    @FunctionalInterface
    private interface MarkConsumer {
        void accept(Replica replica, long index, long term);
    }
}
