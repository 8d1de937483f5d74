package io.fencelog.node.call;

import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.replica.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The highest-term leader that this node has heard of for each shard, including shards that it does not host. */
public final class LeaderDirectory {
    private final int localNodeId;
    private final MetadataStore metadataStore;
    private final ReplicaSet replicas;
    private final RandomGenerator random;
    private final SortedMap<Integer, ShardLeader> leaders = new TreeMap<>();
    private final List<ShardLeader> changes = new ArrayList<>();
    /** Shards whose listed leader failed a forwarded call. */
    private final Set<Integer> suspectedShards = new HashSet<>();

    private final Map<Integer, Integer> rotationsByShard = new TreeMap<>();

    public LeaderDirectory(NodeContext context) {
        localNodeId = context.nodeId();
        metadataStore = context.metadataStore();
        replicas = context.replicas();
        random = context.random();
    }

    public void update(ShardLeader leader) {
        ShardLeader known = leaders.get(leader.shard());
        if (known == null || leader.term() > known.term()) {
            leaders.put(leader.shard(), leader);
            changes.add(leader);
        }
        if (known == null || leader.term() >= known.term()) {
            suspectedShards.remove(leader.shard());
        }
    }

    void suspectLeader(int shard) {
        suspectedShards.add(shard);
    }

    /** Returns the node to forward a call for {@code shard} to, or {@link NodeInfo#NO_NODE} if the call must wait. */
    public int findTarget(int shard) {
        Replica replica = replicas.find(shard);
        List<Integer> placement = metadataStore.getMetadata().getPlacement(shard);
        int targetId;
        if (replica != null
                && replica.getHaltReason() == null
                && placement.contains(localNodeId)
                && !replica.isLogEmpty()) {
            targetId = replica.getLeaderId();
        } else {
            ShardLeader known = leaders.get(shard);
            if (known != null && !suspectedShards.contains(shard) && known.nodeId() != localNodeId) {
                targetId = known.nodeId();
            } else if (known == null
                    && !suspectedShards.contains(shard)
                    && !placement.isEmpty()
                    && !placement.contains(localNodeId)) {
                // The preferred node usually leads, and a call to any other would leave unused connections.
                targetId = placement.get(0);
            } else {
                // Any replica either serves the call or names its leader.
                targetId = placement.isEmpty() ? NodeInfo.NO_NODE : selectNextReplica(shard, placement);
            }
        }
        return targetId == localNodeId ? NodeInfo.NO_NODE : targetId;
    }

    public @Nullable ShardLeader findKnownLeader(int shard) {
        return leaders.get(shard);
    }

    public Message.Leaders getAll() {
        return new Message.Leaders(List.copyOf(leaders.values()));
    }

    /** Returns the changes since the last call, or null if there are none. */
    public Message.@Nullable Leaders takeChanges() {
        if (changes.isEmpty()) {
            return null;
        }
        Message.Leaders message = new Message.Leaders(List.copyOf(changes));
        changes.clear();
        return message;
    }

    /** Random choices could spend a call's timeout on the same failed node again and again. */
    private int selectNextReplica(int shard, List<Integer> placement) {
        return placement.get(rotationsByShard.compute(
                shard,
                (unused, previous) ->
                        previous == null ? random.nextInt(placement.size()) : (previous + 1) % placement.size()));
    }
}
