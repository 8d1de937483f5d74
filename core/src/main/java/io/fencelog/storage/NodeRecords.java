package io.fencelog.storage;

import io.fencelog.storage.wal.WalRecord;
import io.fencelog.storage.wal.WriteAheadLog;
import java.util.Collection;
import java.util.SortedMap;

/** The WAL records that no other file holds, and that are therefore written again before old WAL files are released. Event loop only. */
final class NodeRecords {
    private static final byte[] NO_VALUE = new byte[0];

    private final WriteAheadLog wal;
    private final Collection<DiskShardStore> shards;
    private final SortedMap<Integer, byte[]> nodeValues;

    private final MarkerFile marker;

    /** {@code shards} is a live view. */
    NodeRecords(
            WriteAheadLog wal,
            MarkerFile marker,
            Collection<DiskShardStore> shards,
            SortedMap<Integer, byte[]> nodeValues) {
        this.wal = wal;
        this.marker = marker;
        this.shards = shards;
        this.nodeValues = nodeValues;
    }

    byte[] getNodeValue(NodeValue name) {
        return nodeValues.getOrDefault(name.getKey(), NO_VALUE);
    }

    long putNodeValue(NodeValue name, byte[] value) {
        nodeValues.put(name.getKey(), value);
        return appendNodeValue(name.getKey(), value);
    }

    void rewriteNodeState() {
        shards.forEach(store -> store.log.rewriteManifest());
        rewriteNodeValues();
        marker.appendRecord();
    }

    void rewriteNodeValues() {
        nodeValues.forEach(this::appendNodeValue);
    }

    void releaseWalFilesBefore(long sequence) {
        rewriteNodeState();
        wal.append(WalRecord.ofNumber(WalRecord.Type.RELEASE, 0, sequence));
    }

    private long appendNodeValue(int key, byte[] value) {
        return wal.append(WalRecord.ofBytes(WalRecord.Type.NODE_VALUE, key, value));
    }
}
