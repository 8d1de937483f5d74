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
    /** The most that one read of every shard takes for a follower, beyond a chunk each, in units of {@code maxInFlightBytes}. */
    private static final int MAX_READ_WINDOWS = 4;

    /** The base at which the follower fell behind. Any snapshot that it fetches afterwards covers that base. */
    private final LogBase base;

    private final ShardContext context;
    /** The last index of each unacknowledged message. */
    private final Queue<Long> inFlightIndexes = new ArrayDeque<>();

    /** The entries that are being sent, while their successors are read. */
    private List<LogEntry> currentEntries = List.of();

    private @Nullable List<LogEntry> readEntries;
    private long readIndex;
    private boolean reading;

    /** Halves at each rejection: a follower whose disk is behind drops entries, and reading them again takes long. */
    private double windowChunkCount = Integer.MAX_VALUE;

    /** How much the log grew during the last read. */
    private long growthBytes;

    private boolean isLagGrowing;

    DiskCatchUp(ShardContext context) {
        this.context = context;
        base = context.log().getBaseAt(context.log().getBaseIndex());
    }

    /** While the follower's lag grows, {@link #growthBytes} is too low an estimate, so each read has the largest size. */
    void setLagGrowing(boolean isLagGrowing) {
        this.isLagGrowing = isLagGrowing;
    }

    long getBaseIndex() {
        return base.index();
    }

    RaftMessage createSnapshotRequest(boolean urgent) {
        return new RaftMessage.SnapshotRequired(context.shard(), context.getTerm(), base.index(), base.term(), urgent);
    }

    /**
     * Returns the entry at {@code previousIndex} and about a chunk of its successors, up to the first that is not stored,
     * or null until the read that this starts has ended.
     */
    @Nullable
    List<LogEntry> pollEntries(long previousIndex) {
        if (!hasSuccessor(previousIndex)) {
            List<LogEntry> entries = readIndex == previousIndex ? readEntries : null;
            readEntries = null;
            if (entries == null) {
                startRead(previousIndex);
                return null;
            }
            currentEntries = entries;
            if (!hasSuccessor(previousIndex)) {
                return entries;
            }
            startRead(previousIndex + entries.size() - 1);
        }
        int start = (int) (previousIndex - currentEntries.get(0).index());
        int end = start + 1;
        for (long bytes = 0;
                end < currentEntries.size() && bytes < context.node().chunkBytes();
                end++) {
            bytes += currentEntries.get(end).length();
        }
        return currentEntries.subList(start, end);
    }

    /** Forgets the messages that were acknowledged or rejected, and returns whether another may be sent. */
    boolean updateWindow(long matchIndex, long sentIndex) {
        int sentCount = inFlightIndexes.size();
        if (inFlightIndexes.removeIf(index -> index > sentIndex)) {
            windowChunkCount = Math.max(1, sentCount / 2.0);
        }
        int unacknowledgedCount = inFlightIndexes.size();
        inFlightIndexes.removeIf(index -> index <= matchIndex);
        windowChunkCount += (unacknowledgedCount - inFlightIndexes.size()) / windowChunkCount;
        return inFlightIndexes.size() + 1 <= windowChunkCount
                && (long) inFlightIndexes.size() * context.node().chunkBytes()
                        < context.node().maxInFlightBytes();
    }

    void recordSent(long lastIndex) {
        inFlightIndexes.add(lastIndex);
    }

    private boolean hasSuccessor(long index) {
        long position =
                currentEntries.isEmpty() ? -1 : index - currentEntries.get(0).index();
        return position >= 0 && position < currentEntries.size() - 1;
    }

    /**
     * Reads twice as much as the log grows meanwhile, so that the follower gains although reads are slow. All shards
     * divide {@link #MAX_READ_WINDOWS} by their shares of the log cache, which follow their rates.
     */
    private void startRead(long previousIndex) {
        RaftLog log = context.log();
        if (reading || previousIndex >= log.getBaseIndex()) {
            return;
        }
        reading = true;
        readIndex = previousIndex;
        long startIndex = log.getLastIndex();
        long cachedBytes = log.getBytesBetween(log.getBaseIndex(), startIndex);
        double cacheShare = Math.min(1, (double) cachedBytes / context.node().logCacheBytes());
        long maxExtraBytes =
                (long) (cacheShare * MAX_READ_WINDOWS * context.node().maxInFlightBytes());
        long maxBytes =
                context.node().chunkBytes() + (isLagGrowing ? maxExtraBytes : Math.min(2 * growthBytes, maxExtraBytes));
        context.owner().readAppliedEntries(previousIndex, (int) maxBytes, result -> {
            reading = false;
            readEntries = result;
            long cachedIndex = Math.max(startIndex, log.getBaseIndex());
            growthBytes = cachedIndex < log.getLastIndex() ? log.getBytesBetween(cachedIndex, log.getLastIndex()) : 0;
        });
    }
}
