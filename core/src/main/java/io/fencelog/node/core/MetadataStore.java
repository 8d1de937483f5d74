package io.fencelog.node.core;

import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.ClusterVersion;
import io.fencelog.protocol.codec.MetadataCodec;
import io.fencelog.storage.NodeValue;
import io.fencelog.storage.Storage;
import java.util.Optional;

/** This node's stored copy of the cluster's metadata. */
public final class MetadataStore {
    /** The pairs of nodes that may connect when every node uses its {@link #getMaxFanOut} at once. */
    private static final int MAX_FAN_OUT_PAIRS = 144;

    private final Storage storage;

    /** Volatile because state machines are created on storage threads too. */
    private volatile ClusterMetadata metadata;

    public MetadataStore(Storage storage, ClusterMetadata seedMetadata) {
        this.storage = storage;
        metadata = loadMetadata(storage, seedMetadata);
        adoptClusterVersion();
    }

    public static ClusterMetadata loadMetadata(Storage storage, ClusterMetadata seedMetadata) {
        return findStoredMetadata(storage).orElse(seedMetadata);
    }

    public static Optional<ClusterMetadata> findStoredMetadata(Storage storage) {
        byte[] stored = storage.getNodeValue(NodeValue.METADATA);
        return stored.length == 0 ? Optional.empty() : Optional.of(MetadataCodec.decode(stored));
    }

    public static void saveMetadata(Storage storage, ClusterMetadata metadata) {
        storage.putNodeValue(NodeValue.METADATA, MetadataCodec.encode(metadata));
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    public void setMetadata(ClusterMetadata newMetadata) {
        metadata = newMetadata;
        adoptClusterVersion();
        saveMetadata(storage, newMetadata);
    }

    /** Throws, and so ends the process, if this release does not support the cluster's version. */
    private void adoptClusterVersion() {
        storage.raiseDirectoryFormat(ClusterVersion.of(metadata).directoryFormat());
    }

    /**
     * Returns how many arbitrary nodes to ask at once when the known peers do not suffice. All nodes may do so together,
     * so the number falls as the cluster grows.
     */
    public int getMaxFanOut() {
        return Math.max(1, MAX_FAN_OUT_PAIRS / metadata.nodes().size());
    }
}
