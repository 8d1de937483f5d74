package io.fencelog.node.core;

import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The replicas of one node, in shard order, and the queue of those with work for the end of the loop iteration. */
public final class ReplicaSet {
    /** Eviction visits every log, so it frees this fraction of the cache at once instead of running in every tick. */
    private static final int EVICTION_STEP_COUNT = 64;

    /** The mean number of logs whose size one tick measures. */
    private static final int MEASURED_LOGS_PER_TICK = 32;

    /** Work that visits every replica keeps its usual interval up to this many. */
    private static final int REPLICAS_PER_SWEEP_INTERVAL = 400;

    private static final int MAX_SWEEP_FACTOR = 5;

    private static final Comparator<Replica> SHARD_ORDER = Comparator.comparingInt(Replica::getShard);

    private final Int2ObjectHashMap<Replica> byShard = new Int2ObjectHashMap<>();
    private final Queue<Replica> flushQueue = new ArrayDeque<>();
    private final List<Replica> flushing = new ArrayList<>();

    private final List<Replica> unfinished = new ArrayList<>();
    private final List<Replica> awaitingFsync = new ArrayList<>();
    private long durableWriteId;
    private List<Replica> all = List.of();
    private int unmeasuredTickCount;
    private int confirmationTickCount;
    private long confirmationDelayMillis;

    public @Nullable Replica find(int shard) {
        return byShard.get(shard);
    }

    /** Returns an immutable list, so the set may change during an iteration. */
    public List<Replica> getAll() {
        return all;
    }

    public void add(Replica replica) {
        byShard.put(replica.getShard(), replica);
        replica.requestTick();
        sortAll();
    }

    public void remove(Replica replica) {
        byShard.remove(replica.getShard());
        sortAll();
    }

    /** Returns the factor that lengthens the interval of work which visits every replica. See journal/idle-shards.md. */
    public static int computeSweepFactor(int replicaCount) {
        return Math.min(MAX_SWEEP_FACTOR, 1 + (replicaCount - 1) / REPLICAS_PER_SWEEP_INTERVAL);
    }

    public int getSweepFactor() {
        return computeSweepFactor(all.size());
    }

    public int countFetchingReplicas() {
        int fetchingCount = 0;
        for (Replica replica : all) {
            fetchingCount += replica.isFetching() ? 1 : 0;
        }
        return fetchingCount;
    }

    public void requestFlush(Replica replica) {
        flushQueue.add(replica);
    }

    /** After a {@link #flush}, returns whether some replica waits for the disk. */
    public boolean isFlushRequested() {
        return !flushQueue.isEmpty() || !awaitingFsync.isEmpty();
    }

    /** Once {@code isOver}, each leader applies only one entry. */
    public void flush(Storage storage, BooleanSupplier isOver) {
        if (durableWriteId != storage.getDurableWriteId()) {
            durableWriteId = storage.getDurableWriteId();
            awaitingFsync.forEach(replica -> replica.getFlusher().onFsync());
            awaitingFsync.clear();
        }
        while (!flushQueue.isEmpty()) {

            for (Replica replica = flushQueue.poll(); replica != null; replica = flushQueue.poll()) {
                flushing.add(replica);
                replica.getFlusher().beginFlush(durableWriteId);
            }

            for (Replica replica : flushing) {
                switch (replica.getFlusher().finishFlush(isOver)) {
                    case NOW -> flushQueue.add(replica);
                    case NEXT_ITERATION -> unfinished.add(replica);
                    case AFTER_FSYNC -> awaitingFsync.add(replica);
                    case ON_REQUEST -> {}
                }
            }
            flushing.clear();
        }
        flushQueue.addAll(unfinished);
        unfinished.clear();
    }

    /** Called at each tick. With many replicas, most calls repeat the previous result. */
    public long getLongestConfirmationDelayMillis() {
        if (++confirmationTickCount >= getSweepFactor() * getSweepFactor()) {
            confirmationTickCount = 0;
            confirmationDelayMillis = 0;
            for (Replica replica : all) {
                confirmationDelayMillis = Math.max(
                        confirmationDelayMillis, replica.getConfirmation().getBacklogDelayMillis());
            }
        }
        return confirmationDelayMillis;
    }

    public boolean hasReadBacklog() {
        for (Replica replica : flushQueue) {
            if (replica.getFlusher().hasReadBacklog()) {
                return true;
            }
        }
        return false;
    }

    /** Evicts the same fraction from every log, so that all shards keep about the same span of time in memory. */
    public void evictLogs(long maxBytes, boolean hasOversizedResults) {
        if (!hasOversizedResults && ++unmeasuredTickCount * MEASURED_LOGS_PER_TICK < all.size()) {
            return;
        }
        unmeasuredTickCount = 0;
        long cachedBytes = 0;
        for (Replica replica : all) {
            cachedBytes += replica.getCachedBytes();
        }
        if (cachedBytes > maxBytes) {
            double fraction = (double) (cachedBytes - maxBytes + maxBytes / EVICTION_STEP_COUNT) / cachedBytes;
            for (Replica replica : all) {
                replica.evictLog((long) (replica.getCachedBytes() * fraction), false);
            }
            if (cachedBytes > 2 * maxBytes) {
                endExcessPins(maxBytes);
            }
        }
    }

    /**
     * Lets pinned logs exceed their shares by {@code maxBytes} in all, lower shards first. Ending every pin at once would
     * restart all transfers to a returning node, again and again under steady load.
     */
    private void endExcessPins(long maxBytes) {
        long shareBytes = maxBytes / all.size();
        long spareBytes = maxBytes;
        for (Replica replica : all) {
            long excessBytes = Math.max(0, replica.getCachedBytes() - shareBytes);
            if (excessBytes <= spareBytes) {
                spareBytes -= excessBytes;
            } else {
                replica.evictLog(excessBytes, true);
            }
        }
    }

    private void sortAll() {
        all = byShard.values().stream().sorted(SHARD_ORDER).toList();
    }
}
