package io.fencelog.node;

import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Detects a rollback of this node's disk that left no local trace. The node stores a position that rises with its
 * writes, and peers store the highest one that they saw. A peer that reports a higher position than the stored one
 * proves that writes were lost.
 */
final class DiskPositions {
    private static final int STORAGE_KEY = 2;
    private static final long ADVANCE_INTERVAL_MILLIS = 100;

    private final Storage storage;
    private final TimeSource time;
    private final Interval saveInterval = new Interval(ADVANCE_INTERVAL_MILLIS);
    private final SortedMap<Integer, Long> peerPositions = new TreeMap<>();
    private long position;
    private long savedPosition;
    private long durablePosition;
    private long lastWriteId;

    /** The replica write that {@link #position} covers. Counting the marker after each save would never let the WAL idle. */
    private long coveredWriteId;

    private boolean changed;

    DiskPositions(Storage storage, TimeSource time) {
        this.storage = storage;
        this.time = time;
        ByteBuffer stored = LittleEndian.wrap(storage.getNodeValue(STORAGE_KEY));
        position = stored.hasRemaining() ? stored.getLong() : 0;
        savedPosition = position;
        durablePosition = position;
        while (stored.hasRemaining()) {
            peerPositions.put(stored.getInt(), stored.getLong());
        }
    }

    /** Returns the position to report: only a durable one, which an intact disk can never fall behind. */
    long getDurablePosition() {
        return durablePosition;
    }

    long getPeerPosition(int nodeId) {
        return peerPositions.getOrDefault(nodeId, 0L);
    }

    void observePeer(int nodeId, long peerPosition) {
        if (peerPosition > getPeerPosition(nodeId)) {
            peerPositions.put(nodeId, peerPosition);
            changed = true;
        }
    }

    /**
     * Returns whether a peer's {@code observedPosition} proves a loss. The caller records that and then calls {@link
     * #save}, ahead of any Rejoin: otherwise a crash after the Rejoin would report the same loss again.
     */
    boolean detectLoss(long observedPosition) {
        if (observedPosition <= position) {
            return false;
        }
        position = observedPosition;
        return true;
    }

    /** The position does not advance until {@code verified}: advancing it earlier would hide a rollback from the peers. */
    void tick(long nowMillis, BooleanSupplier verified) {
        if (storage.getDurableWriteId() < lastWriteId) {
            return;
        }
        durablePosition = savedPosition;
        if (!saveInterval.tryRestart(nowMillis)) {
            return;
        }
        if (storage.getLastReplicaWriteId() > coveredWriteId && verified.getAsBoolean()) {
            coveredWriteId = storage.getLastReplicaWriteId();
            // Wall-clock time lifts a replaced disk above positions that only an absent peer remembers.
            position = Math.max(position + 1, time.getWallMillis());
            changed = true;
        }
        if (changed) {
            save();
        }
    }

    void save() {
        changed = false;
        byte[] value = new byte[Long.BYTES + peerPositions.size() * (Integer.BYTES + Long.BYTES)];
        ByteBuffer output = LittleEndian.wrap(value).putLong(position);
        peerPositions.forEach((nodeId, peerPosition) -> output.putInt(nodeId).putLong(peerPosition));
        lastWriteId = storage.putNodeValue(STORAGE_KEY, value);
        savedPosition = position;
    }
}
