package io.fencelog.node.peer;

import io.fencelog.node.core.Interval;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.protocol.TimeSource;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Detects a rollback of this node's disk that left no local trace. The node stores a position that rises with its
 * writes, and peers store the highest one that they saw. A peer that reports a higher position than the stored one
 * proves that writes were lost.
 *
 * <p>A higher position overwrites a peer's evidence. So while a trusted replica has not recovered, which for a halted one
 * may last many boots, the position rises only for the peers whose evidence this boot has checked.
 *
 * <pre>
 * int64 position, then rows of int32 nodeId, int64 position; a negated nodeId marks this node's position for that peer
 * </pre>
 */
public final class DiskPositions {
    private static final long ADVANCE_INTERVAL_MILLIS = 100;

    private final Storage storage;
    private final TimeSource time;
    private final Interval saveInterval = new Interval(ADVANCE_INTERVAL_MILLIS);
    private final SortedMap<Integer, Long> peerPositions = new TreeMap<>();
    private final Set<Integer> checkedPeerIds = new TreeSet<>();
    private OwnPositions current;
    private OwnPositions saved;
    private OwnPositions durable;
    private long lastWriteId;

    /** The replica write that {@link #current} covers. Counting the marker after each save would never let the WAL idle. */
    private long coveredWriteId;

    private boolean changed;

    /** This node's position for all peers, and the higher ones for single peers. */
    private record OwnPositions(long common, SortedMap<Integer, Long> byPeerId) {
        long getPosition(int peerId) {
            return Math.max(common, byPeerId.getOrDefault(peerId, 0L));
        }
    }

    public DiskPositions(Storage storage, TimeSource time) {
        this.storage = storage;
        this.time = time;
        ByteBuffer stored = LittleEndian.wrap(storage.getNodeValue(NodeValue.DISK_POSITIONS));
        current = new OwnPositions(stored.hasRemaining() ? stored.getLong() : 0, new TreeMap<>());
        saved = current;
        durable = current;
        while (stored.hasRemaining()) {
            int nodeId = stored.getInt();
            (nodeId < 0 ? current.byPeerId() : peerPositions).put(Math.abs(nodeId), stored.getLong());
        }
    }

    /** Returns the position to report: only a durable one, which an intact disk can never fall behind. */
    public long getDurablePosition(int peerId) {
        return durable.getPosition(peerId);
    }

    public long getPeerPosition(int nodeId) {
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
    public boolean detectLoss(int peerId, long observedPosition) {
        checkedPeerIds.add(peerId);
        if (observedPosition <= current.getPosition(peerId)) {
            return false;
        }
        current = new OwnPositions(observedPosition, current.byPeerId());
        return true;
    }

    /** {@code verified} tells whether every trusted replica has recovered. */
    public void tick(long nowMillis, BooleanSupplier verified) {
        if (storage.getDurableWriteId() < lastWriteId) {
            return;
        }
        durable = saved;
        if (!saveInterval.tryRestart(nowMillis)) {
            return;
        }
        if (storage.getLastReplicaWriteId() > coveredWriteId) {
            coveredWriteId = storage.getLastReplicaWriteId();
            advancePositions(verified.getAsBoolean());
            changed = true;
        }
        if (changed) {
            save();
        }
    }

    private void advancePositions(boolean forAllPeers) {
        long highest = current.byPeerId().values().stream().reduce(current.common(), Math::max);
        // Wall-clock time lifts a replaced disk above positions that only an absent peer remembers.
        long next = Math.max(highest + 1, time.getWallMillis());
        if (forAllPeers) {
            current = new OwnPositions(next, new TreeMap<>());
        } else {
            current = new OwnPositions(current.common(), new TreeMap<>(current.byPeerId()));
            checkedPeerIds.forEach(peerId -> current.byPeerId().put(peerId, next));
        }
    }

    public void save() {
        changed = false;
        int rowCount = peerPositions.size() + current.byPeerId().size();
        byte[] value = new byte[Long.BYTES + rowCount * (Integer.BYTES + Long.BYTES)];
        ByteBuffer output = LittleEndian.wrap(value).putLong(current.common());
        peerPositions.forEach((nodeId, position) -> output.putInt(nodeId).putLong(position));
        current.byPeerId().forEach((nodeId, position) -> output.putInt(-nodeId).putLong(position));
        lastWriteId = storage.putNodeValue(NodeValue.DISK_POSITIONS, value);
        saved = current;
    }
}
