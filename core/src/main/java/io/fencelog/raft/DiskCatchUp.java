package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's state for one follower whose log ends before the entries in memory. The follower installs one snapshot,
 * and gets the later entries from storage. Requiring a snapshot at the current base instead would restart the transfer
 * forever if the base moves faster than a snapshot is sent.
 */
final class DiskCatchUp {
    /** The base at which the follower fell behind. Any snapshot that it fetches afterwards covers that base. */
    private final LogBase base;

    private final ShardContext context;
    /** The last index of each unacknowledged message. */
    private final Queue<Long> inFlightIndexes = new ArrayDeque<>();

    private @Nullable List<LogEntry> readEntries;
    private long readIndex;
    private boolean reading;

    DiskCatchUp(ShardContext context) {
        this.context = context;
        base = context.log().getBaseAt(context.log().getBaseIndex());
    }

    long getBaseIndex() {
        return base.index();
    }

    RaftMessage createSnapshotRequest(boolean urgent) {
        return new RaftMessage.SnapshotRequired(context.shard(), context.getTerm(), base.index(), base.term(), urgent);
    }

    /** Returns the result of {@link RaftOwner#readAppliedEntries}, or null until the read that this starts has ended. */
    @Nullable
    List<LogEntry> pollEntries(long previousIndex) {
        List<LogEntry> entries = readIndex == previousIndex ? readEntries : null;
        readEntries = null;
        if (entries == null && !reading) {
            reading = true;
            readIndex = previousIndex;
            context.owner().readAppliedEntries(previousIndex, result -> {
                reading = false;
                readEntries = result;
            });
        }
        return entries;
    }

    /** Forgets the messages that were acknowledged or rejected, and returns whether another may be sent. */
    boolean updateWindow(long matchIndex, long sentIndex) {
        inFlightIndexes.removeIf(index -> index <= matchIndex || index > sentIndex);
        return (long) inFlightIndexes.size() * context.node().chunkBytes()
                < context.node().maxInFlightBytes();
    }

    void recordSent(long lastIndex) {
        inFlightIndexes.add(lastIndex);
    }
}
