package io.fencelog.node.divergence;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.replica.Replica;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.util.BitSet;

/** A set of data shards in a node value. A change is durable before any later write of the node is. */
final class StoredShardSet {
    private final Storage storage;
    private final NodeValue nodeValue;
    private final BitSet shards;

    StoredShardSet(Storage storage, NodeValue nodeValue) {
        this.storage = storage;
        this.nodeValue = nodeValue;
        shards = BitSet.valueOf(storage.getNodeValue(nodeValue));
    }

    boolean contains(int shard) {
        return shard >= 0 && shards.get(shard);
    }

    /** Returns the first member from {@code fromShard} on, or -1. */
    int findNextShard(int fromShard) {
        return shards.nextSetBit(fromShard);
    }

    /** Includes the shards whose replica was replaced by an empty one. */
    void removeDeletedShards(ReplicaSet replicas) {
        for (int shard = findNextShard(0); shard >= 0; shard = findNextShard(shard + 1)) {
            setMember(shard, hasLog(replicas, shard));
        }
    }

    static boolean hasLog(ReplicaSet replicas, int shard) {
        Replica replica = replicas.find(shard);
        return replica != null && !replica.isLogEmpty();
    }

    void setMember(int shard, boolean member) {
        if (contains(shard) != member) {
            shards.set(shard, member);
            storage.putNodeValue(nodeValue, shards.toByteArray());
        }
    }
}
