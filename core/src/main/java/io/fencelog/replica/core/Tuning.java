package io.fencelog.replica.core;

/**
 * Timeouts and memory limits of one node.
 *
 * @param heartbeatMillis the interval between heartbeats to each peer
 * @param failureTimeoutMillis the least silence after which a peer without continuous traffic counts as failed
 * @param quorumTimeoutMillis how long a leader keeps its role without replies from a majority
 * @param warmUpMillis how long a started node follows before leaders move back to it
 * @param proposalIntervalMillis the least time between two entries of a shard, unless a whole chunk is queued. It
 *     bounds the fsyncs and messages per second but adds latency, so it is 0 unless many nodes share a disk and
 *     processors; see journal/scale.md
 * @param maxUncommittedBytes proposals that wait for a commit, in all shards; further appends wait
 * @param maxWaitingCalls calls of one class without a reply, in all shards; more get {@code OVERLOADED}
 * @param maxInFlightBytes unacknowledged entries per follower and shard
 * @param chunkBytes the size at which an entry, a replication message or a catch-up chunk is cut
 * @param logCacheBytes applied entries kept in memory, in all shards; a follower far behind them gets a snapshot
 * @param maxStateBytes the heap for sessions and state machines, in all shards; see {@link StateGrowth}
 * @param heapBytes the heap that the node may use
 */
public record Tuning(
        int heartbeatMillis,
        int failureTimeoutMillis,
        int quorumTimeoutMillis,
        int warmUpMillis,
        int proposalIntervalMillis,
        long maxUncommittedBytes,
        int maxWaitingCalls,
        int maxInFlightBytes,
        int chunkBytes,
        long logCacheBytes,
        long maxStateBytes,
        long heapBytes) {
    /** A waiting call takes several hundred bytes besides its payload, and each of the four classes has the limit. */
    private static final int HEAP_BYTES_PER_WAITING_CALL = 4096;

    /** Returns the least silence after which a peer whose continuous traffic has stopped counts as failed. */
    public int getMinTrafficTimeoutMillis() {
        return Math.max(failureTimeoutMillis * 2 / 5, 2 * heartbeatMillis);
    }

    /** Returns the storage backlog above which writes arrive faster than the disk takes them. */
    public long getBusyBacklogBytes() {
        return maxUncommittedBytes / 4;
    }

    /** Returns the storage backlog at which the budget of appends is exhausted. */
    public long getMaxBacklogBytes() {
        return maxUncommittedBytes * 3 / 2;
    }

    /**
     * Returns the storage backlog above which a follower drops entries. A waiting entry takes twice its size, in its block and in the
     * WAL's tail, and both must fit beside the state and the log cache. So the heap lowers this as far as the backlog at which a
     * leader refuses appends.
     */
    public long getSaturatedBacklogBytes() {
        return Math.min(6 * maxUncommittedBytes, Math.max(2 * getMaxBacklogBytes(), heapBytes / 32 * 3));
    }

    /** Returns the storage backlog above which leaders move away. It leaves a third of the budget of appends. */
    public long getSlowDiskBacklogBytes() {
        return getMaxBacklogBytes() * 5 / 6;
    }

    /** Leaves the rest of the heap to the log cache, the queues and the concurrent collector. */
    public static long getMaxStateBytes(long heapBytes) {
        return heapBytes / 100 * 45;
    }

    /** Returns the defaults for a node that may use {@code heapBytes}. */
    public static Tuning forHeap(long heapBytes) {
        return new Tuning(
                25,
                150,
                500,
                5000,
                0,
                Math.max(16 << 20, heapBytes / 32),
                (int) Math.min(200_000, heapBytes / HEAP_BYTES_PER_WAITING_CALL),
                8 << 20,
                256 << 10,
                Math.min(heapBytes / 8, 256 << 20),
                getMaxStateBytes(heapBytes),
                heapBytes);
    }
}
