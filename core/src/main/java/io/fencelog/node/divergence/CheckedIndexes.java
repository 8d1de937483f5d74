package io.fencelog.node.divergence;

import io.fencelog.node.core.Interval;
import io.fencelog.protocol.LittleEndian;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Stores for each replica the index through which a peer has the same results. A stored index may lag.
 *
 * <pre>
 * per replica: int32 shard, int64 index          (little-endian)
 * </pre>
 */
final class CheckedIndexes {
    private final Storage storage;
    private final Map<Integer, Long> indexesByShard = new TreeMap<>();
    private final Interval saveInterval = new Interval(1000);
    private long lastWriteId;

    CheckedIndexes(Storage storage) {
        this.storage = storage;
        for (ByteBuffer input = LittleEndian.wrap(storage.getNodeValue(NodeValue.CHECKED_INDEXES));
                input.hasRemaining(); ) {
            indexesByShard.put(input.getInt(), input.getLong());
        }
    }

    OptionalLong findIndex(int shard) {
        Long index = indexesByShard.get(shard);
        return index == null ? OptionalLong.empty() : OptionalLong.of(index);
    }

    void setIndex(int shard, long index) {
        indexesByShard.put(shard, index);
    }

    void saveIfDue(long nowMillis) {
        if (storage.getDurableWriteId() < lastWriteId || !saveInterval.tryRestart(nowMillis)) {
            return;
        }
        byte[] bytes = new byte[indexesByShard.size() * (Integer.BYTES + Long.BYTES)];
        ByteBuffer output = LittleEndian.wrap(bytes);
        indexesByShard.forEach((shard, index) -> output.putInt(shard).putLong(index));
        if (!Arrays.equals(bytes, storage.getNodeValue(NodeValue.CHECKED_INDEXES))) {
            lastWriteId = storage.putNodeValue(NodeValue.CHECKED_INDEXES, bytes);
        }
    }
}
