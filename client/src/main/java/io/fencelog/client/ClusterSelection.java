package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.core.InstanceCheck;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that the configured servers, and every node that a transport meets later, belong to one cluster. */
final class ClusterSelection {
    /** How long connecting waits for a silent server that the first cluster lists as its node. */
    private static final int LISTED_SERVER_WAIT_MILLIS = 100;

    private static final int UNLISTED_SERVER_WAIT_MILLIS = 1000;

    private final boolean clusterIdConfigured;
    private final InstanceCheck instanceCheck;
    private final Set<ServerAddress> refusedAddresses = new HashSet<>();
    private String clusterId;
    private @Nullable ServerAddress firstAddress;
    private @Nullable String ambiguity;
    private long firstMetadataMillis = Long.MAX_VALUE;
    private boolean complete;

    ClusterSelection(TransportConfig config) {
        clusterId = config.clusterId();
        clusterIdConfigured = !clusterId.isEmpty();
        instanceCheck = new InstanceCheck(config.instanceId());
    }

    /** Returns the configured or learned cluster ID, or an empty string. */
    String getClusterId() {
        return clusterId;
    }

    /** Returns why the node at {@code address} must not be used, or null. */
    @Nullable
    String findRefusal(ServerAddress address, String foundClusterId, ClusterIdentity found) {
        boolean sameClusterId = clusterId.isEmpty() || clusterId.equals(foundClusterId);
        if (sameClusterId && instanceCheck.admitNode(found)) {
            clusterId = foundClusterId;
            firstAddress = Objects.requireNonNullElse(firstAddress, address);
            return null;
        }
        String expectedText = "clusterId=" + clusterId + ", " + instanceCheck.describeExpected();
        String foundText = "clusterId=" + foundClusterId + ", " + found;
        if (sameClusterId ? instanceCheck.isAmbiguous(found) : !clusterIdConfigured) {
            ambiguity = "the servers belong to two clusters: %s has %s, but %s has %s"
                    .formatted(firstAddress, expectedText, address, foundText);
            if (complete && refusedAddresses.add(address)) {
                System.getLogger(ClusterSelection.class.getName())
                        .log(System.Logger.Level.WARNING, ambiguity + "; this transport uses only the first");
            }
        }
        return "expected " + expectedText + ", found " + foundText;
    }

    /**
     * Returns whether every configured server has answered, has failed, or has been silent for too long.
     *
     * @throws FencelogException if two of them belong to different clusters
     */
    boolean tryComplete(ClusterMetadata metadata, List<ServerAddress> silentServers, long nowMillis) {
        if (ambiguity != null) {
            throw new FencelogException(ErrorCode.INVALID_REQUEST, ambiguity);
        }
        firstMetadataMillis = Math.min(firstMetadataMillis, nowMillis);
        boolean allListed = metadata.nodes().stream()
                .map(node -> new ServerAddress(node.host(), node.clientPort()))
                .collect(Collectors.toSet())
                .containsAll(silentServers);
        complete = silentServers.isEmpty()
                || nowMillis - firstMetadataMillis
                        >= (allListed ? LISTED_SERVER_WAIT_MILLIS : UNLISTED_SERVER_WAIT_MILLIS);
        return complete;
    }
}
