package io.fencelog.client.core;

import io.fencelog.protocol.CallClass;
import org.agrona.collections.Long2LongCounterMap;

/** The cost of the unanswered calls of one class on one connection, and the limit that the node has granted. */
final class SendWindow {
    static final int MAX_BATCH_BYTES = 256 << 10;

    /** A node that has just restarted runs uncompiled code, and could not answer a whole window within the request timeout. */
    static final int RECONNECT_BYTES = 16 << 10;

    private static final int BATCHES_PER_WINDOW = 8;

    /** The tasks that wait in no {@link SendQueue}, because they have attempts in flight. Each removes itself when it runs. */
    final TaskList<Task> blockedTasks = new TaskList<>();

    private int grantedBytes = CallClass.INITIAL_WINDOW_BYTES;
    private long usedBytes;

    /** Has only the shards that use some. */
    private final Long2LongCounterMap usedBytesByShard = new Long2LongCounterMap(0);

    /** A second limit, which grows by the cost of each successful call. */
    long slowStartBytes;

    SendWindow(long slowStartBytes) {
        this.slowStartBytes = slowStartBytes;
    }

    void setGrantedBytes(int byteCount) {
        if (byteCount > grantedBytes) {
            blockedTasks.forEach(Task::schedule);
        }
        grantedBytes = byteCount;
    }

    void addUsedBytes(int shard, long byteCount) {
        usedBytes += byteCount;
        usedBytesByShard.addAndGet(shard, byteCount);
    }

    /** Returns whether less than 1/{@code divisor} is in use. The next call may exceed that, so a large one cannot starve. */
    boolean isOpen(int divisor) {
        return usedBytes * divisor < getLimitBytes();
    }

    /** Returns whether {@code shard} uses less than an equal share among the shards that use some. */
    boolean isBelowShare(int shard) {
        return usedBytesByShard.get(shard) * usedBytesByShard.size() < getLimitBytes();
    }

    /** Returns a size at which the batches that each shard may send beyond this window do not multiply it. */
    int getMaxBatchBytes() {
        return Math.min(MAX_BATCH_BYTES, Math.max(CallClass.SLOT_BYTES, getLimitBytes() / BATCHES_PER_WINDOW));
    }

    private int getLimitBytes() {
        return (int) Math.min(grantedBytes, slowStartBytes);
    }
}
