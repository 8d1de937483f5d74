package io.fencelog.replica.core;

/**
 * The memory for queries that all shards of a node share, beyond the equal share that each is sure of. A hot key makes one shard's queries
 * far more frequent than the others', and each waits a round trip. Event loop only.
 */
public final class QueryBudget {
    /** A small query and its answer fit the overhead that a voter counts for each query. */
    static final int MAX_SMALL_ANSWER_BYTES = 96;

    private static final int MAX_SMALL_QUERY_BYTES = 32;

    /** About 10 MB on the leader, and at most 512 KiB on a connection. A shard may take half. */
    private static final int MAX_HELD_COUNT = 1 << 14;

    /** Holds all of {@link #MAX_HELD_COUNT} from each of six leaders. */
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    /** Exceeds what a leader can have in flight for one shard. */
    private static final long MAX_SHARD_QUEUED_BYTES = 2 << 20;

    private int heldCount;
    private long queuedBytes;

    /** Counts an unconfirmed query of a leader unless it is large or there is no room. */
    public boolean tryHoldQuery(int queryBytes, int answerBytes, int heldCountOfShard) {
        boolean hasRoom = queryBytes <= MAX_SMALL_QUERY_BYTES
                && answerBytes <= MAX_SMALL_ANSWER_BYTES
                && heldCount < MAX_HELD_COUNT
                && heldCountOfShard < MAX_HELD_COUNT / 2;
        heldCount += hasRoom ? 1 : 0;
        return hasRoom;
    }

    public void releaseQuery() {
        heldCount--;
    }

    /** Returns whether a voter may queue another check for a shard whose checks exceed its share by {@code excessBytes}. */
    boolean canQueueCheck(long excessBytes) {
        return queuedBytes < MAX_QUEUED_BYTES && excessBytes < MAX_SHARD_QUEUED_BYTES;
    }

    void addQueuedBytes(long bytes) {
        queuedBytes += bytes;
    }
}
