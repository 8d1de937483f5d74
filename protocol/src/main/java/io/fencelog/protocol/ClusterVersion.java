package io.fencelog.protocol;

import java.util.List;

/**
 * The formats that all nodes of a cluster use together. A node keeps to those of the metadata's version, whichever release it runs,
 * so nodes of two releases work together, and can return to the earlier one until an operator raises the version.
 *
 * @param number 1 until it is first raised
 * @param wireVersion the highest {@link WireVersion} whose messages a node may send to a peer
 * @param replicatedFormat the {@link ReplicatedFormat} to which leaders raise their shards
 * @param directoryFormat the version of a data directory
 */
public record ClusterVersion(int number, int wireVersion, int replicatedFormat, int directoryFormat) {
    /** A release that changes a format appends a version. tools/upgrade-check does so in a test build. */
    private static final List<ClusterVersion> SUPPORTED = List.of(new ClusterVersion(1, 5, ReplicatedFormat.V5, 6));

    public static final ClusterVersion OLDEST = SUPPORTED.get(0);
    public static final ClusterVersion LATEST = SUPPORTED.get(SUPPORTED.size() - 1);

    /** Throws {@link IllegalStateException} if this release does not support the version in {@code metadata}. */
    public static ClusterVersion of(ClusterMetadata metadata) {
        int number = metadata.getClusterVersionNumber();
        if (number < OLDEST.number || number > LATEST.number) {
            throw new IllegalStateException(
                    "the cluster has clusterVersion=%d, and this release supports %d..%d; run the release of the other nodes"
                            .formatted(number, OLDEST.number, LATEST.number));
        }
        return SUPPORTED.get(number - OLDEST.number);
    }
}
