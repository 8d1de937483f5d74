package io.fencelog.node;

import io.fencelog.replica.Replica;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.util.HashSet;
import java.util.Set;

/** The data shards whose replay computed other results than the segments hold. A later snapshot ends that evidence, so it is stored. */
final class ReplayMismatches {
    private final StoredShardSet undecidedShards;

    /** The shards in which so many voters have reported a mismatch that the others are no majority. */
    private final Set<Integer> commonShards = new HashSet<>();

    ReplayMismatches(Storage storage) {
        undecidedShards = new StoredShardSet(storage, NodeValue.REPLAY_MISMATCHES);
    }

    /** Must precede the first snapshot of this boot. */
    void addReplica(Replica replica) {
        if (replica.getShard() >= 0 && replica.hasReplayMismatch()) {
            undecidedShards.setMember(replica.getShard(), true);
        }
    }

    boolean hasMismatch(int shard) {
        return isUndecided(shard) || commonShards.contains(shard);
    }

    boolean isUndecided(int shard) {
        return undecidedShards.contains(shard);
    }

    /** A voter that later restarts from a newer snapshot reports no mismatch, but keeps its stored results. */
    void markAsCommon(int shard) {
        if (isUndecided(shard)) {
            commonShards.add(shard);
            undecidedShards.setMember(shard, false);
        }
    }

    void removeDeletedShards(ReplicaSet replicas) {
        undecidedShards.removeDeletedShards(replicas);
    }
}
