package io.fencelog.node.divergence;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.replica.Replica;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;

/** Keeps outvoted replicas of data shards halted after a restart. Replay may repair their state, but not their stored results. */
final class OutvotedReplicas {
    private final ReplicaSet replicas;
    private final StoredShardSet shards;

    OutvotedReplicas(Storage storage, ReplicaSet replicas) {
        this.replicas = replicas;
        shards = new StoredShardSet(storage, NodeValue.OUTVOTED_SHARDS);
    }

    void addShard(int shard) {
        shards.setMember(shard, true);
    }

    boolean contains(int shard) {
        return shards.contains(shard);
    }

    /** Halts the replicas that an earlier boot added, and forgets those that have been deleted. */
    void tick() {
        for (int shard = shards.findNextShard(0); shard >= 0; shard = shards.findNextShard(shard + 1)) {
            Replica replica = replicas.find(shard);
            if (replica == null) {
                shards.setMember(shard, false);
            } else if (replica.getHaltReason() == null) {
                replica.halt("shard=" + shard + " halted: its stored results come from a state that differs from the"
                        + " majority's; restart this node on an empty directory");
            }
        }
    }
}
