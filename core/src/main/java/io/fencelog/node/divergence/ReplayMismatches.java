package io.fencelog.node.divergence;

import io.fencelog.node.core.ReplicaSet;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.IndexRange;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The data shards whose replay computed other results than the segments hold. A later snapshot ends that evidence, so it is stored.
 *
 * <pre>
 * per undecided shard: int32 shard, int64 firstIndex, int64 lastIndex          (little-endian)
 * </pre>
 */
final class ReplayMismatches {
    private final Storage storage;
    private final Map<Integer, IndexRange> undecidedIndexesByShard = new TreeMap<>();

    /** The shards in which so many voters have reported a mismatch that the others are no majority. */
    private final Set<Integer> commonShards = new HashSet<>();

    ReplayMismatches(Storage storage) {
        this.storage = storage;
        ByteBuffer input = LittleEndian.wrap(storage.getNodeValue(NodeValue.REPLAY_MISMATCHES));
        while (input.hasRemaining()) {
            undecidedIndexesByShard.put(input.getInt(), new IndexRange(input.getLong(), input.getLong()));
        }
    }

    /** Must precede the first snapshot of this boot. A replay of the same entries replaces the finding of an earlier one. */
    void addReplica(Replica replica) {
        IndexRange indexes = replica.getMismatchedIndexes();
        IndexRange earlier = undecidedIndexesByShard.get(replica.getShard());
        if (earlier != null && !replica.getReplayedIndexes().containsRange(earlier)) {
            indexes = indexes.extendTo(earlier.firstIndex()).extendTo(earlier.lastIndex());
        }
        if (indexes.isEmpty()) {
            removeShard(replica.getShard());
        } else if (replica.getShard() >= 0 && !indexes.equals(earlier)) {
            undecidedIndexesByShard.put(replica.getShard(), indexes);
            saveIndexes();
        }
    }

    boolean hasMismatch(int shard) {
        return isUndecided(shard) || commonShards.contains(shard);
    }

    boolean isUndecided(int shard) {
        return undecidedIndexesByShard.containsKey(shard);
    }

    /** A voter that later restarts from a newer snapshot reports no mismatch, but keeps its stored results. */
    void markAsCommon(int shard) {
        if (isUndecided(shard)) {
            commonShards.add(shard);
            removeShard(shard);
        }
    }

    void removeDeletedShards(ReplicaSet replicas) {
        if (undecidedIndexesByShard.keySet().removeIf(shard -> !StoredShardSet.hasLog(replicas, shard))) {
            saveIndexes();
        }
    }

    private void removeShard(int shard) {
        if (undecidedIndexesByShard.remove(shard) != null) {
            saveIndexes();
        }
    }

    private void saveIndexes() {
        byte[] bytes = new byte[undecidedIndexesByShard.size() * (Integer.BYTES + 2 * Long.BYTES)];
        ByteBuffer output = LittleEndian.wrap(bytes);
        undecidedIndexesByShard.forEach((shard, indexes) ->
                output.putInt(shard).putLong(indexes.firstIndex()).putLong(indexes.lastIndex()));
        storage.putNodeValue(NodeValue.REPLAY_MISMATCHES, bytes);
    }
}
