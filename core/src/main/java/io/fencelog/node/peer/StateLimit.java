package io.fencelog.node.peer;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.StateGrowth;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replicated state within the heaps of the nodes that hold it. Each node measures its own state and reports in
 * its heartbeats what it has no room for. Only leaders refuse, before they propose, so apply stays deterministic.
 */
public final class StateLimit {
    private static final int IDENTITY_QUOTA_PERCENT = 25;

    // The sizes for a client ID of about 40 characters.
    private static final int SESSION_BYTES = 64;
    private static final int GRANT_BYTES = 128;

    private final int ownId;
    private final long maxStateBytes;
    private final ReplicaSet replicas;
    private final PeerTable peers;
    /** Only the live nodes that refuse something, so the map is normally empty. */
    private final SortedMap<Integer, Integer> refusalMasksByNode = new TreeMap<>();

    /** The shards whose leaders last said that they are full. Their nodes may send this one no heartbeats. */
    private final BitSet reportedFullShards = new BitSet();

    private long stateBytes;

    /** With many replicas, a node below half of its limit measures less often. */
    private int unmeasuredUpdateCount;

    public StateLimit(int ownId, long maxStateBytes, ReplicaSet replicas, PeerTable peers) {
        this.ownId = ownId;
        this.maxStateBytes = maxStateBytes;
        this.replicas = replicas;
        this.peers = peers;
    }

    public static long measureStateBytes(Replica replica) {
        return replica.getState().getSessionUsage().getSessionBytes()
                + replica.getState().getMessages().getHeapBytes()
                + replica.getSnapshots().estimateMachineBytes();
    }

    /** A replica that loads a peer's snapshot briefly holds two states. Half of the second fits above the limit. */
    public static long computeAllocatedBytes(long totalBytes, long largestBytes) {
        return totalBytes + largestBytes / 2;
    }

    /** Called at each heartbeat. */
    public void update(Set<Integer> peerIds) {
        int sweepFactor = 2 * stateBytes < maxStateBytes ? replicas.getSweepFactor() : 1;
        if (++unmeasuredUpdateCount >= sweepFactor * sweepFactor) {
            unmeasuredUpdateCount = 0;
            measureOwnState();
        }
        refusalMasksByNode.keySet().removeIf(nodeId -> nodeId != ownId);
        for (int peerId : peerIds) {
            PeerMessage.Heartbeat heartbeat = peers.getHeartbeat(peerId);
            if (heartbeat != null && heartbeat.refusedGrowthMask() != 0) {
                refusalMasksByNode.put(peerId, heartbeat.refusedGrowthMask());
            }
        }
    }

    private void measureOwnState() {
        long sessionBytes = 0;
        long totalBytes = 0;
        long largestBytes = 0;
        for (Replica replica : replicas.getAll()) {
            long replicaBytes = measureStateBytes(replica);
            sessionBytes += replica.getState().getSessionUsage().getSessionBytes();
            totalBytes += replicaBytes;
            largestBytes = Math.max(largestBytes, replicaBytes);
        }
        long allocatedBytes = computeAllocatedBytes(totalBytes, largestBytes);
        long unopenedBytes = estimateUnopenedSessionBytes();
        stateBytes = allocatedBytes + unopenedBytes;
        refusalMasksByNode.remove(ownId);
        for (StateGrowth growth : StateGrowth.values()) {
            long reservedBytes = getReservedBytes(growth, unopenedBytes);
            if (growth.isRefused(allocatedBytes + reservedBytes, sessionBytes + reservedBytes, maxStateBytes)) {
                refusalMasksByNode.put(ownId, getOwnRefusalMask() | growth.getMask());
            }
        }
    }

    /**
     * No limit refuses an Open, so a granted client ID counts on every shard at once. A hash spreads the IDs over their home
     * shards, which makes this node's grants a sample of all. Earlier releases granted IDs without that room, so those reserve none.
     */
    private long estimateUnopenedSessionBytes() {
        long unopenedBytes = 0;
        long reservedBytes = 0;
        for (Replica replica : replicas.getAll()) {
            reservedBytes += replica.getState().getSessionUsage().getReservedSessionBytes();
            unopenedBytes += replica.getState().getSessionUsage().getGrantedSessionBytes()
                    - replica.getState().getSessionUsage().getLatestSessionBytes();
        }
        return Math.max(0, Math.min(unopenedBytes, reservedBytes));
    }

    /**
     * Returns the part of {@code unopenedBytes} that counts against {@code growth}. The sessions may never be opened, so they
     * alone refuse only new client IDs. Growing records leave room for half of them, and the other half fits above the limit.
     */
    private long getReservedBytes(StateGrowth growth, long unopenedBytes) {
        return switch (growth) {
            case NEW_CLIENT_ID -> unopenedBytes;
            case GROWING_RECORD -> Math.min(unopenedBytes, maxStateBytes) / 2;
            case NEW_EPOCH, ANY_RECORD -> 0;
        };
    }

    public long getStateBytes() {
        return stateBytes;
    }

    /** Returns the number of client IDs that take a quarter of the limit, with a session on every replica of this node. */
    public long getClientIdQuota() {
        return maxStateBytes
                / 100
                * IDENTITY_QUOTA_PERCENT
                / (GRANT_BYTES + (long) SESSION_BYTES * replicas.getAll().size());
    }

    public int getOwnRefusalMask() {
        return refusalMasksByNode.getOrDefault(ownId, 0);
    }

    public List<String> findProblems() {
        return Stream.of(StateGrowth.values())
                .filter(growth -> (getOwnRefusalMask() & growth.getMask()) != 0)
                .map(growth -> growth.describeRefusal(ownId))
                .toList();
    }

    /** A record affects the members of its shard. An epoch is opened on every shard, so it affects all peers. */
    public @Nullable String findRefusal(ReplicaCore replica, StateGrowth growth) {
        if (refusalMasksByNode.isEmpty()) {
            return null;
        }
        for (Map.Entry<Integer, Integer> refusals : refusalMasksByNode.entrySet()) {
            int nodeId = refusals.getKey();
            if ((refusals.getValue() & growth.getMask()) != 0
                    && (growth.isEpoch() || replica.getMembership().getMembers().contains(nodeId))) {
                return growth.describeRefusal(nodeId);
            }
        }
        return null;
    }

    public boolean isAnyFull() {
        return !refusalMasksByNode.isEmpty() || !reportedFullShards.isEmpty();
    }

    /** Returns whether one of {@code nodeIds} is known to refuse records that add state. */
    public boolean hasFullMember(List<Integer> nodeIds) {
        return !refusalMasksByNode.isEmpty()
                && nodeIds.stream()
                        .anyMatch(nodeId ->
                                (refusalMasksByNode.getOrDefault(nodeId, 0) & StateGrowth.GROWING_RECORD.getMask())
                                        != 0);
    }

    public boolean isReportedFull(int shard) {
        return reportedFullShards.get(shard);
    }

    public void reportFull(int shard, boolean full) {
        reportedFullShards.set(shard, full);
    }
}
