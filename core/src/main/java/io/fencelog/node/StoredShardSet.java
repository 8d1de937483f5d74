package io.fencelog.node;

import io.fencelog.storage.Storage;
import java.util.BitSet;

/** A set of data shards in a node value. A change is durable before any later write of the node is. */
final class StoredShardSet {
    private final Storage storage;
    private final int storageKey;
    private final BitSet shards;

    StoredShardSet(Storage storage, int storageKey) {
        this.storage = storage;
        this.storageKey = storageKey;
        shards = BitSet.valueOf(storage.getNodeValue(storageKey));
    }

    boolean contains(int shard) {
        return shards.get(shard);
    }

    /** Returns the first member from {@code fromShard} on, or -1. */
    int findNextShard(int fromShard) {
        return shards.nextSetBit(fromShard);
    }

    void setMember(int shard, boolean member) {
        if (contains(shard) != member) {
            shards.set(shard, member);
            storage.putNodeValue(storageKey, shards.toByteArray());
        }
    }
}
