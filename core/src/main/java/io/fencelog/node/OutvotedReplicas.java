package io.fencelog.node;

import io.fencelog.replica.Replica;
import io.fencelog.storage.Storage;
import java.util.BitSet;

/** Keeps outvoted replicas of data shards halted after a restart. Replay may repair their state, but not their stored results. */
final class OutvotedReplicas {
    private static final int STORAGE_KEY = 42;

    private final Storage storage;
    private final ReplicaSet replicas;
    private final BitSet shards;

    OutvotedReplicas(Storage storage, ReplicaSet replicas) {
        this.storage = storage;
        this.replicas = replicas;
        shards = BitSet.valueOf(storage.getNodeValue(STORAGE_KEY));
    }

    void addShard(int shard) {
        saveShard(shard, true);
    }

    /** Halts the replicas that an earlier boot added, and forgets those that have been deleted. */
    void tick() {
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            Replica replica = replicas.find(shard);
            if (replica == null) {
                saveShard(shard, false);
            } else if (replica.getHaltReason() == null) {
                replica.halt("shard=" + shard + " halted: its stored results come from a state that differs from the"
                        + " majority's; restart this node on an empty directory");
            }
        }
    }

    private void saveShard(int shard, boolean outvoted) {
        shards.set(shard, outvoted);
        storage.putNodeValue(STORAGE_KEY, shards.toByteArray());
    }
}
