package io.fencelog.node.enrollment;

import io.fencelog.node.core.MetadataStore;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.storage.Storage;

/** Updates the copy of the metadata in the data directory of a stopped node. */
public final class OfflineMetadata {
    private OfflineMetadata() {}

    /** Queues the write of {@code newest} unless the stored copy is as new. The caller closes {@code storage}. */
    public static void adoptMetadata(Storage storage, int nodeId, ClusterMetadata newest) {
        ClusterMetadata stored = MetadataStore.findStoredMetadata(storage).orElseThrow();
        if (stored.version() >= newest.version()) {
            return;
        }
        // Enrollment distrusts such a directory when it adopts the metadata, and would not notice it afterwards.
        long enrolledId = ClusterIdentity.getEnrolledDirectoryId(newest, nodeId);
        if (enrolledId != ClusterIdentity.getEnrolledDirectoryId(stored, nodeId)
                && enrolledId != 0
                && enrolledId != storage.getDirectoryId()
                && !Enrollment.hasStartedEmpty(storage, stored)) {
            throw new IllegalArgumentException(
                    "the data directory of node=%d was initialized again; start the surviving nodes, and run the command without DATA_DIR"
                            .formatted(nodeId));
        }
        MetadataStore.saveMetadata(storage, newest);
    }
}
