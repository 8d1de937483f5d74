package io.fencelog.server.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.agrona.collections.Hashing;

/**
 * Starts the calls of all connections for a bounded part of each loop iteration, by start-time fair queueing. A
 * connection pays for the time that its calls take and for their bytes. See journal/share-by-cost.md.
 */
public final class CallScheduler {
    /** A byte counts as a nanosecond, so a slice also bounds the records that a later iteration applies. */
    static final long SLICE_NANOS = 1_000_000;

    private static final long TURN_NANOS = 100_000;

    /** Waiting calls get at least this fraction of a loop whose iterations are long for other reasons. */
    private static final int MIN_SHARE_DIVISOR = 16;

    /** Every write waits for those before it in the WAL, so a longer queue is kept in front of it, where it is fair. */
    static final int BUSY_WAL_BYTES = 1 << 20;

    /** A disk that stays busy still takes one large write per interval. */
    static final long MAX_LARGE_WRITE_INTERVAL_NANOS = 200_000_000;

    /** A shorter busy period needs no backoff, because several of them in a row delay nobody much. */
    private static final long MIN_BACKOFF_PERIOD_NANOS = 10_000_000;

    private final LongSupplier nanoClock;
    private final LongSupplier walBacklogBytes;
    private final long maxQueuedBytes;
    private final PriorityQueue<ConnectionQueue> runnable =
            new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualNanos));

    /** The connections whose calls all waited for a reply or for the disk in the last slice. */
    private final List<ConnectionQueue> blocked = new ArrayList<>();

    private long virtualNanos;
    private long queuedBytes;
    private long sliceEndNanos;
    private boolean sliceExhausted;

    /** Read at most once per slice; -1 until then. */
    private long sliceBacklogBytes;

    private boolean windowOpened;
    private long busySinceNanos = Long.MAX_VALUE;
    private long backoffEndNanos = Long.MIN_VALUE;

    /** {@code maxQueuedBytes} is the limit for long queues; short ones may bring the total to three times as much. */
    public CallScheduler(LongSupplier nanoClock, LongSupplier walBacklogBytes, long maxQueuedBytes) {
        this.nanoClock = nanoClock;
        this.walBacklogBytes = walBacklogBytes;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /** Returns whether the loop must run another slice without waiting for input. */
    boolean hasRunnableCalls() {
        return windowOpened || !runnable.isEmpty();
    }

    void runSlice() {
        windowOpened = false;
        if (runnable.isEmpty() && blocked.isEmpty()) {
            return;
        }
        runnable.addAll(blocked);
        blocked.clear();
        sliceBacklogBytes = -1;
        long nowNanos = getNowNanos();
        long remainingNanos =
                Math.max(SLICE_NANOS, sliceExhausted ? (nowNanos - sliceEndNanos) / MIN_SHARE_DIVISOR : 0);
        while (remainingNanos > 0 && !runnable.isEmpty()) {
            ConnectionQueue queue = runnable.remove();
            virtualNanos = Math.max(virtualNanos, queue.virtualNanos);
            long costNanos = 0;
            int byteCount;
            do {
                long startNanos = nowNanos;
                byteCount = queue.startNextCall(startNanos);
                nowNanos = getNowNanos();
                costNanos += nowNanos - startNanos + byteCount;
            } while (byteCount > 0 && costNanos < TURN_NANOS && !queue.isEmpty());
            remainingNanos -= costNanos;
            queue.virtualNanos = virtualNanos + costNanos;
            queue.scheduled = !queue.isEmpty();
            if (queue.scheduled) {
                (byteCount > 0 ? runnable : blocked).add(queue);
            }
        }
        sliceExhausted = !runnable.isEmpty();
        sliceEndNanos = nowNanos;
    }

    long getNowNanos() {
        return nanoClock.getAsLong();
    }

    boolean isDiskBusy() {
        if (sliceBacklogBytes < 0) {
            sliceBacklogBytes = walBacklogBytes.getAsLong();
        }
        return sliceBacklogBytes >= BUSY_WAL_BYTES;
    }

    /**
     * Returns whether a write that fills the disk's queue by itself may start. All leaders see a busy period end together,
     * so each backs off for a random part of it, and sees the write of the first.
     */
    boolean tryStartLargeWrite(long nowNanos) {
        long busyNanos = nowNanos - Math.min(nowNanos, busySinceNanos);
        if (isDiskBusy()) {
            boolean overdue = busyNanos >= MAX_LARGE_WRITE_INTERVAL_NANOS;
            busySinceNanos = overdue ? nowNanos : nowNanos - busyNanos;
            return overdue;
        }
        busySinceNanos = Long.MAX_VALUE;
        if (busyNanos >= MIN_BACKOFF_PERIOD_NANOS) {
            backoffEndNanos = nowNanos
                    + Math.floorMod(Hashing.hash(nowNanos), Math.min(busyNanos, MAX_LARGE_WRITE_INTERVAL_NANOS));
        }
        return nowNanos >= backoffEndNanos;
    }

    /** Returns whether a call fits that brings its connection to {@code connectionBytes}. Long queues are refused first. */
    boolean hasSpace(long connectionBytes, boolean isFirstOfQueue) {
        boolean withinShare = connectionBytes * (runnable.size() + blocked.size() + 1) <= maxQueuedBytes;
        return queuedBytes < maxQueuedBytes * (withinShare ? 3 : isFirstOfQueue ? 2 : 1);
    }

    void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
    }

    void scheduleQueue(ConnectionQueue queue) {
        if (!queue.scheduled) {
            queue.scheduled = true;
            queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos);
            runnable.add(queue);
        }
    }

    void onWindowOpened() {
        windowOpened = true;
    }
}
